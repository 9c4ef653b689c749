"""A workload, an operator who follows docs/guides/operations.md, and a checker that identifies work by its payload."""
import collections
import datetime
import itertools
import json
import pathlib
import random
import shutil
import sys
import threading
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[3] / "repro"))
import recovery_support
from recovery_support import blackbox, scenario, support, wait_until

CONTRACTS = {
    "keyed": {"key_retention": "24h"},
    "keyless": {"lookup_lag": "500ms", "request_lifetime": "3s"},
    "keyless-blind": {"request_lifetime": "3s"},
}
STREAMS = [f"project-{index}" for index in range(24)]
SOURCE = """
@ProcessorSpec(id = "work", start = StartPosition.EARLIEST,
    eventTypes = {"work.requested", "work.emitted", Outcome.EVENT_TYPE, "surety.obligation.note"})
public class WorkProcessor implements Processor {
  public void process(Event event, ProcessorContext context) {
    if (event.timer().isPresent() && event.timer().get().name().endsWith(">")) {
      context.setTimer(event.timer().get().name().replace(">", ""), event.time().plusSeconds(8));
    } else if (event.timer().isPresent()) {
      record(context, event.timer().get().name().substring(5), null);
    } else if (event.type().startsWith("surety.")) {
      var data = event.data();
      String tag = data.path("tag").asText();
      // The kinds that Event.finding() reports, which the SDK of 0.3.0 lacks. An outcome has none.
      boolean isNews = Set.of("", "resolution", "correction").contains(data.path("kind").asText());
      if (isNews && data.path("outcome").asText().equals("fulfilled") && tag.endsWith("+")) {
        record(context, tag.substring(0, tag.length() - 1), null);
      }
      boolean isFinding = event.type().endsWith("note") && isNews && !data.has("resubmitted_as");
      if (isFinding && data.path("outcome").asText().equals("expired") && tag.contains("retry")) {
        record(context, tag, null);
      }
    } else {
      var data = event.data();
      String work = data.get("work").asText();
      switch (event.type().equals("work.emitted") ? "" : data.path("kind").asText()) {
        case "timer" -> context.setTimer("work/" + work, event.time().plusMillis(data.get("delay_ms").asLong()));
        case "timers" -> context.setTimer("work/" + work + ">", event.time().plusSeconds(8));
        case "late" -> context.setTimer("work/" + work, event.time().plusSeconds(50));
        case "emit" -> context.emitEvent("work.emitted", Map.of("work", work));
        default -> record(context, work, data);
      }
    }
  }

  void record(ProcessorContext context, String work, com.fasterxml.jackson.databind.JsonNode data) {
    var obligation = Obligation.of(work.split(":")[0], "target", Map.of("event_id", work)).withTag(work);
    String kind = data == null ? "" : data.path("kind").asText();
    switch (kind) {
      case "ttl" -> obligation = obligation.withTtl(Duration.ofSeconds(4));
      case "supersede" -> obligation = obligation.withSupersedeKey("status");
      default -> {}
    }
    context.recordObligation(obligation);
  }
}"""
KINDS = ["plain", "plain", "timer", "emit", "ttl", "supersede", "chain"]


class Test:
    def __init__(self, cluster, node_count, kinds=KINDS):
        self.cluster, self.kinds = cluster, kinds
        self.numbers = list(range(1, node_count + 1))
        self.random, self.ids = random.Random(5), itertools.count()
        self.problems, self.stop_signal, self.threads = [], threading.Event(), []
        self.start_time = time.monotonic()
        self.worker, self.witness_directory = None, cluster.witness_directory
        provider = cluster.provider
        self.providers = {}
        for name, contract in CONTRACTS.items():
            self.providers.update(provider.get_configuration(name, contract=contract, rate_limit="20/s"))
        provider.handle_send = lambda call: (time.sleep(0.02), provider.apply_effect(call))[1]
        self.classes = cluster.compile_class(SOURCE)
        self.launcher, self.dismissed = None, set()

    def log(self, text):
        print(f"{time.monotonic() - self.start_time:6.1f} {text}", flush=True)

    def expect(self, condition, text):
        if not condition:
            self.problems.append(text)
            self.log(f"PROBLEM: {text}")

    def launch(self, numbers=None, *options):
        path = self.cluster.directory / "providers.yaml"
        path.write_text(
            json.dumps({"providers": self.providers}) if self.launcher else blackbox.format_providers(self.providers)
        )
        peers = self.numbers if len(self.numbers) > 1 else []
        for number in numbers or self.numbers:
            self.cluster.witness_directory = self.witness_directory / str(number)
            self.cluster.witness_directory.mkdir(exist_ok=True)
            self.cluster.launch_nodes([number], peers, *options, previous_launcher=self.launcher)
        self.cluster.witness_directory = self.witness_directory

    def start(self, numbers=None, *options):
        self.launch(numbers, *options)
        self.wait_until_ready()

    def wait_until_ready(self):
        self.cluster.require_ready(self.numbers)
        if not self.worker or self.worker.poll() is not None:
            self.cluster.launcher = self.launcher or blackbox.LAUNCHER
            self.worker = self.cluster.start_worker(self.classes)
            self.cluster.launcher = blackbox.LAUNCHER

    def stop_worker(self):
        self.worker.kill()
        self.worker.wait()

    def start_load(self):
        """Sends each event once, so that no client repeats a lost one."""

        def send_events():
            while not self.stop_signal.wait(0.045):
                index, kind = next(self.ids), self.random.choice(self.kinds)
                work = f"{self.random.choice(list(CONTRACTS))}:{kind}:{index}" + "++" * (kind == "chain")
                data = {"work": work, "kind": kind, "delay_ms": self.random.choice([500, 3000, 9000])}
                event = {"id": f"event-{index}", "type": "work.requested", "data": data}
                path = blackbox.get_events_path(self.random.choice(STREAMS))
                self.cluster.send_request(path, json.dumps(event).encode())

        self.stop_signal.clear()
        self.threads = [threading.Thread(target=send_events, daemon=True) for _ in range(3)]
        for thread in self.threads:
            thread.start()

    def stop_load(self):
        self.stop_signal.set()
        for thread in self.threads:
            thread.join()

    def reboot(self, numbers):
        for number in numbers:
            shutil.rmtree(self.witness_directory / str(number), ignore_errors=True)

    def run_cli(self, *arguments):
        result = self.cluster.run_command(*arguments)
        lines = (result.stdout + result.stderr).strip().splitlines()
        self.log(f"$ {' '.join(arguments)[:70]} -> {result.returncode}: {' | '.join(lines[-2:])[:260]}")
        return result

    def list_obligations(self, state):
        items, token = [], ""
        while True:
            page = self.cluster.request_json(f"/v1/obligations?state={state}" + (token and f"&page_token={token}"))
            items += page["obligations"]
            if not (token := page.get("next_page_token") or ""):
                return items

    def resume_providers(self):
        for name in CONTRACTS:
            self.cluster.resume_provider(name)

    def list_paused(self):
        return [name for name, item in self.cluster.list_providers().items() if item["paused"]]

    def count_effects(self):
        return collections.Counter(call.payload["event_id"] for call in list(self.cluster.provider.effects))

    def wait_until_idle(self, timeout_s=60):
        def is_idle():
            statuses = [self.cluster.request_json(f"/v1/streams/{name}")["processors"] for name in STREAMS]
            return not any(item["lag"] for items in statuses for item in items) and not self.list_obligations("open")

        if not wait_until(lambda: is_idle() and not time.sleep(0.5) and is_idle(), timeout_s):
            waiting = collections.Counter(str(item.get("waiting_reason")) for item in self.list_obligations("open"))
            self.expect(False, f"not idle after {timeout_s} s: {waiting}")

    def settle_withheld(self, max_round_count=6):
        """Step 6 of the restore procedure. The operator's knowledge of the provider is always right."""
        for _ in range(max_round_count):
            self.wait_until_idle()
            listed_at = datetime.datetime.now(datetime.timezone.utc).isoformat()
            withheld, effects = self.list_obligations("withheld"), self.count_effects()
            self.log(f"withheld={len(withheld)} denied={len(self.list_obligations('denied'))}")
            denied = [item["obligation_id"] for item in self.list_obligations("denied")]
            if not withheld and denied:
                self.dismissed |= {item["tag"] for item in self.list_obligations("denied")}
                self.expect(not self.run_cli("obligations", "dismiss", *denied).returncode, "dismiss failed")
                continue
            if not withheld:
                return
            found = [item["obligation_id"] for item in withheld if effects[item["tag"]]]
            if found:
                self.run_cli("obligations", "resolve", *found, "--fulfilled")
            self.run_cli("obligations", "resolve", "--all", "--expired", "--listed-at", listed_at)
            self.run_cli("obligations", "resubmit", "--all")
        self.expect(False, f"withheld work remains after {max_round_count} rounds")

    def check_history(self):
        self.wait_until_idle()
        effects = self.count_effects()
        repeated = [work for work, count in effects.items() if count > 1]
        self.expect(not repeated, f"{len(repeated)} repeated effects: {repeated[:5]}")
        listed = self.dismissed | {
            item["tag"] for state in ("withheld", "denied", "outcome_unknown") for item in self.list_obligations(state)
        }
        counts, requested, claims = collections.Counter(), set(), collections.defaultdict(list)
        for stream in STREAMS:
            tags = {}
            for event in (record["event"] for record in self.cluster.read_stream(stream)):
                data = event.get("data")
                if event["type"] == "work.requested":
                    requested |= {data["work"], data["work"].removesuffix("+"), data["work"].rstrip("+")}
                elif event["type"] == support.RECORDED:
                    tags[data["obligation_id"]] = data["payload"]["event_id"]
                elif event["type"] == support.SETTLED:
                    claim = data.get("reason") or data["outcome"]
                    counts[claim] += 1
                    claims[tags[data["obligation_id"]]].append(claim)
        for work, outcomes in claims.items():
            self.expect("fulfilled" not in outcomes or effects[work], f"{work}: fulfilled without an effect")
            self.expect(outcomes[-1] != "expired" or not effects[work], f"{work}: expired with an effect")
        missing = [
            work
            for work in requested
            if not effects[work] and work not in listed and "expired" not in claims[work]
            if not {work + "+", work + "++"} & listed
        ]
        self.expect(not missing, f"{len(missing)} requests have no effect and are not listed: {missing[:5]}")
        left = {state: len(self.list_obligations(state)) for state in ("withheld", "denied", "outcome_unknown")}
        self.log(f"requested={len(requested)} effects={effects.total()} outcomes={dict(counts)} listed={left}")
