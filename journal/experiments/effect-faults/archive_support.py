"""Clusters, load and a checker by payload for the archive__ scripts."""
import collections
import contextlib
import json
import os
import pathlib
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from typing import Any, Iterator

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[3] / "repro" / "lib"))
import blackbox
import scenario
import support
from scenario import Document

START_TIME = time.monotonic()
STREAM_COUNT = 40
EVENT_INTERVAL_S = 0.6
MAX_LOSS_S = 3
PROVIDER_SECRET = "provider-secret-7f3a9c51e2b84d06"
SOURCE = """
@ProcessorSpec(id = "work", start = StartPosition.EARLIEST, version = VERSION, timerNames = "event-*",
    eventTypes = {"work.requested", Outcome.EVENT_TYPE})
public class Work implements Processor {
  public void process(Event event, ProcessorContext context) {
    if (event.timer().isPresent()) {
      context.recordObligation(create("keyless", "timer", event.timer().get().name() + "/timer", false));
    } else if (event.outcome().isPresent()) {
      var outcome = event.outcome().get();
      String tag = Objects.requireNonNullElse(outcome.obligation().tag(), "");
      if (!tag.isEmpty() && !(outcome instanceof Outcome.Unknown)) {
        String suffix = outcome instanceof Outcome.Fulfilled ? "/next" : "/undo";
        context.recordObligation(create("keyed", "reaction", tag + suffix, false));
      }
    } else {
      var data = event.data();
      var obligation = create(
          data.get("provider").asText(), data.get("target").asText(), event.id(), data.get("decline").asBoolean());
      if (data.get("ttl_ms").asLong() > 0) obligation = obligation.withTtl(Duration.ofMillis(data.get("ttl_ms").asLong()));
      if (data.get("has_reaction").asBoolean()) obligation = obligation.withTag(event.id());
      if (data.get("has_timer").asBoolean()) context.setTimer(event.id(), Instant.now().plusSeconds(2));
      context.recordObligation(obligation);
    }
  }

  static Obligation create(String provider, String target, String id, boolean decline) {
    return Obligation.of(provider, target, Map.of("id", id, "payload", Map.of("decline", decline)));
  }
}"""


def log_message(message: str) -> None:
    print(f"{time.monotonic() - START_TIME:6.1f} {message}", flush=True)


class UnthrottledHandler(blackbox.ProviderHandler):
    """Answers 500 instead of 429, because throttling at random lowers the rate without a limit."""

    def parse_request(self) -> bool:
        is_valid = super().parse_request()
        if is_valid:
            self.server.paths.append(self.path)
        return is_valid

    def send_state(self, status: int, state: str) -> None:
        super().send_state(500 if status == 429 else status, state)


class ArchiveDeployment(scenario.Deployment):
    """Each generation of nodes has a loopback address of its own, so that two can run at once."""

    def __init__(self, directory: pathlib.Path) -> None:
        super().__init__(directory)
        self.provider.shutdown()
        self.provider.server_close()
        self.provider = support.ContractProvider(0.06)
        self.provider.paths = []
        self.provider.RequestHandlerClass = UnthrottledHandler
        (directory / "secret").write_text(PROVIDER_SECRET)
        self.providers = self.provider.start_serving(
            call_timeout="1s", max_sender_pause="5s", token=f"file:{directory}/secret"
        )
        self.write_providers(self.providers)
        self.archive_directory = directory / "mount" / "archive"
        self.archive_directory.mkdir(parents=True)
        self.archive_url = os.environ.get("ARCHIVE_URL", str(self.archive_directory))
        self.secrets = [PROVIDER_SECRET, self.token]
        self.generation = 0
        self.processor_version = 1
        self.builds: dict[int, str] = {}
        self.worker = None

    @classmethod
    @contextlib.contextmanager
    def create_deployment(cls) -> Iterator["ArchiveDeployment"]:
        with tempfile.TemporaryDirectory(prefix="repro-") as directory:
            with contextlib.closing(cls(pathlib.Path(directory))) as deployment:
                yield deployment

    def create_nodes(self, node_count: int, *options: str) -> list[Document]:
        self.generation += 1
        host = f"127.0.0.{self.generation}"
        peers = support.format_peers(node_count).replace("127.0.0.1", host)
        nodes = []
        for index in range(node_count):
            name, address = f"node-{index + 1}", f"{host}:{support.API_PORT + index}"
            directory = self.directory / f"data-{self.generation}-{name}"
            pathlib.Path(f"{directory}-witness").mkdir()
            arguments = ["node", "--id", name, "--data", str(directory), "--listen", address, "--peers", peers]
            arguments += ["--token-file", str(self.token_file), "--config", str(self.directory / "providers.yaml")]
            arguments += ["--witness-directory", f"{directory}-witness", *options]
            nodes.append({"name": name, "url": f"http://{address}", "directory": directory, "arguments": arguments})
            self.restart_node(nodes[-1])
        return nodes

    def start_generation(self, node_count: int, *options: str) -> None:
        self.nodes = self.create_nodes(node_count, *options)

    def kill_nodes(self, nodes: list[Document]) -> None:
        for node in nodes:
            node["child"].kill()
        for node in nodes:
            node["child"].wait()

    def reboot_nodes(self, *options: str) -> None:
        for node in self.nodes:
            for witness_file in pathlib.Path(f"{node['directory']}-witness").rglob("*"):
                if witness_file.is_file():
                    witness_file.unlink()
            if "--restore-from" in node["arguments"]:
                del node["arguments"][node["arguments"].index("--restore-from") :]
            node["child"] = self.start_command([*node["arguments"], *options])

    def save_images(self) -> None:
        """A hard link keeps the inode and birth time of "marker", as an image does."""

        def copy_file(source: str, target: str) -> None:
            (os.link if source.endswith("/marker") else shutil.copy2)(source, target)

        for node in self.nodes:
            node["child"].send_signal(signal.SIGSTOP)
        time.sleep(0.1)
        for node in self.nodes:
            shutil.copytree(node["directory"], f"{node['directory']}-image", copy_function=copy_file)
        for node in self.nodes:
            node["child"].send_signal(signal.SIGCONT)

    def load_images(self) -> None:
        for node in self.nodes:
            os.rename(f"{node['directory']}-image", node["directory"])

    def replace_worker(self) -> None:
        if self.processor_version not in self.builds:
            source = SOURCE.replace("VERSION", str(self.processor_version))
            self.builds[self.processor_version] = self.compile_class(source)
        if self.worker:
            self.worker.kill()
        self.worker = self.start_worker(self.builds[self.processor_version])

    def run_operator(self, *arguments: str) -> subprocess.CompletedProcess:
        result = self.run_command(*arguments)
        output = " ".join((result.stdout + result.stderr).split())
        log_message(f"$ {' '.join(arguments)}: {result.returncode} {output[:300]}")
        return result

    def submit_change(self, path: str, document: Document) -> None:
        self.request_json(path, document)

    def resume_providers(self) -> None:
        for name in blackbox.CONTRACTS:
            self.submit_change(f"/v1/providers/{name}/resume", {})

    def break_archive(self) -> None:
        """Replaces the archive's parent directory with a file, so that every operation fails."""
        self.archive_directory.parent.rename(self.directory / "unmounted")
        self.archive_directory.parent.touch()

    def repair_archive(self) -> None:
        self.archive_directory.parent.unlink()
        (self.directory / "unmounted").rename(self.archive_directory.parent)

    def list_archive_files(self) -> list[pathlib.Path]:
        return sorted(path for path in self.archive_directory.rglob("*") if path.is_file())

    def count_histories(self) -> int:
        return len(list(self.archive_directory.glob("histories/*/*")))

    def count_archived_secrets(self) -> int:
        return sum(
            secret.encode() in path.read_bytes() for path in self.list_archive_files() for secret in self.secrets
        )

    def print_logs(self, line_count: int = 8) -> None:
        for child in [node["child"] for node in self.nodes] + ([self.worker] if self.worker else []):
            print(f"{child.log_file.name}, exit code {child.poll()}:")
            for line in child.log_file.read_text(errors="replace").splitlines()[-line_count:]:
                print(f"  {line[:500]}")
        for path in ("/health/ready", "/v1/archive"):
            print(path, self.send_request(path), flush=True)


class Workload:
    """One producer for each stream, which repeats all its appends when it starts again."""

    def __init__(self, deployment: ArchiveDeployment, seed: str) -> None:
        self.deployment, self.seed = deployment, seed
        self.events: dict[str, list[Document]] = {f"stream-{index}": [] for index in range(STREAM_COUNT)}
        self.acknowledgement_times: dict[str, float] = {}
        self.observed_outcomes: dict[str, str] = {}  # those other than fulfilled, which a restore must keep
        self.lost_history_ids: set[str] = set()
        self.violations: collections.Counter = collections.Counter()
        self.event_counts: collections.Counter = collections.Counter()
        self.stop_signal = threading.Event()
        self.threads: list[threading.Thread] = []

    def create_event(self, stream: str) -> Document:
        self.event_counts[stream] += 1
        event_id = f"event-{stream}-{self.event_counts[stream]}"
        generator = random.Random(self.seed + event_id)
        data = {
            "provider": generator.choice(list(blackbox.CONTRACTS)),
            "target": generator.choice("ab"),
            "decline": generator.random() < 0.1,
            "ttl_ms": generator.choice([0, 0, 0, 300, 3000]),
            "has_reaction": generator.random() < 0.4,
            "has_timer": generator.random() < 0.1,
        }
        return {"id": event_id, "type": "work.requested", "data": data}

    def produce_events(self, stream: str) -> None:
        events, sent_count, read_offset = self.events[stream], 0, 0
        path = blackbox.get_events_path(stream)
        while not self.stop_signal.wait(random.uniform(0, 2 * EVENT_INTERVAL_S)) and not self.deployment.is_closed:
            if sent_count == len(events):
                events.append(self.create_event(stream))
            if self.deployment.send_request(path, json.dumps(events[sent_count:]).encode())[0] == 200:
                self.acknowledgement_times.update({event["id"]: time.time() for event in events[sent_count:]})
                sent_count = len(events)
            if random.random() < 0.2:
                status, body = self.deployment.send_request(f"{path}?from={read_offset}&limit=1000")
                records = json.loads(body)["records"] if status == 200 else []
                outcomes = list_outcomes(records)
                self.observed_outcomes.update(
                    {item["payload"]["id"]: outcome for item, outcome in outcomes if outcome in ("expired", "failed")}
                )
                read_offset = max(read_offset, read_offset + len(records) - 30)

    def start_producers(self) -> None:
        self.stop_signal.clear()
        self.threads = [threading.Thread(target=self.produce_events, args=[name], daemon=True) for name in self.events]
        for thread in self.threads:
            thread.start()

    def stop_producers(self) -> None:
        self.stop_signal.set()
        for thread in self.threads:
            thread.join()

    def accept_loss(self) -> None:
        """Exempts the events so far from the checks that need their history, and never repeats them."""
        for events in self.events.values():
            self.lost_history_ids.update(event["id"] for event in events)
            events.clear()

    def read_streams(self) -> list[list[Document]]:
        return list(self.deployment.pool.map(self.deployment.read_stream, self.events))

    def measure_loss(self, destruction_time: float) -> None:
        present_ids = {record["event"]["id"] for records in self.read_streams() for record in records}
        lost_ids = self.acknowledgement_times.keys() - present_ids - self.lost_history_ids
        loss_s = max((destruction_time - self.acknowledgement_times[name] for name in lost_ids), default=0)
        log_message(f"lost {len(lost_ids)} acknowledged events, the oldest by {loss_s:.2f} s")
        self.violations["old_event_lost"] += loss_s > MAX_LOSS_S
        self.violations["lost_event_had_effect"] += len(lost_ids.intersection(self.list_effects()))

    def list_effects(self) -> list[str]:
        provider = self.deployment.provider
        return [provider.requests[key]["payload"]["id"] for key in list(provider.effects)]

    def is_exempt(self, work_id: str) -> bool:
        return work_id.partition("/")[0] in self.lost_history_ids

    def list_expected_ids(self, outcomes: dict[str, str]) -> set[str]:
        expected_ids = set()
        for event in (event for events in self.events.values() for event in events):
            expected_ids.add(event["id"])
            if event["data"]["has_timer"]:
                expected_ids.add(event["id"] + "/timer")
            if event["data"]["has_reaction"] and outcomes.get(event["id"]) != "outcome_unknown":
                expected_ids.add(event["id"] + ("/next" if outcomes.get(event["id"]) == "fulfilled" else "/undo"))
        return expected_ids

    def check_history(self) -> tuple[collections.Counter, collections.Counter]:
        self.stop_producers()
        for stream, events in self.events.items():
            self.deployment.request_json(blackbox.get_events_path(stream), events)
        deadline = time.monotonic() + 150
        while True:
            time.sleep(3)
            settlements = [pair for records in self.read_streams() for pair in list_outcomes(records)]
            outcomes = {item["payload"]["id"]: outcome for item, outcome in settlements}
            expected_ids = self.list_expected_ids(outcomes)
            open_ids = [name for name in expected_ids if outcomes.get(name, "open") == "open"]
            if not open_ids or time.monotonic() > deadline:
                break
        time.sleep(blackbox.LATE_DELAY_S + 1)
        effects = self.list_effects()
        effect_indexes = {name: index for index, name in enumerate(effects)}
        obligation_counts = collections.Counter(item["payload"]["id"] for item, _ in settlements)
        findings: dict[str, Any] = {
            "unsettled": open_ids,
            "repeated_effect": [name for name, count in collections.Counter(effects).items() if count > 1],
            "repeated_obligation": [name for name, count in obligation_counts.items() if count > 1],
            "unexpected_effect": [name for name in effects if name not in expected_ids and not self.is_exempt(name)],
            "false_undo": [name for name in effects if name.endswith("/undo") and name[:-5] in effect_indexes],
            "false_next": [name for name in effects if name.endswith("/next") and name[:-5] not in effect_indexes],
            "changed_outcome": [
                name
                for name, outcome in self.observed_outcomes.items()
                if outcomes.get(name) != outcome and not self.is_exempt(name)
            ],
        }
        findings = collections.defaultdict(list, findings)
        last_indexes: dict[tuple[str, str, str], int] = {}
        for item, outcome in settlements:
            name, lane = item["payload"]["id"], (item["stream"], item["provider"], item["target"])
            if outcome == "outcome_unknown" and not self.is_exempt(name):
                findings["outcome_unknown"].append(name)
            if outcome not in ("open", "outcome_unknown") and (outcome == "fulfilled") != (name in effect_indexes):
                findings[f"false_{outcome}"].append(name)
            if name in effect_indexes and outcome == "fulfilled":
                if effect_indexes[name] < last_indexes.get(lane, -1):
                    findings["reordered_effect"].append(name)
                last_indexes[lane] = effect_indexes[name]
        items = {item["payload"]["id"]: item for item, _ in settlements}
        for kind, names in findings.items():
            self.violations[kind] += len(names)
            for name in names[:3]:
                log_message(f"{kind}: {name}: {outcomes.get(name)} {items.get(name)}")
        return self.violations, collections.Counter(outcomes.values())


def list_outcomes(records: list[Document]) -> list[tuple[Document, str]]:
    """Returns each recorded obligation with its outcome, or with "open"."""
    events = [record["event"] for record in records]
    settlements = {
        event["data"]["obligation_id"]: event["data"] for event in events if event["type"] == support.SETTLED
    }
    pairs = []
    for record in records:
        if record["event"]["type"] == support.RECORDED:
            item = record["event"]["data"]
            settlement = settlements.get(item["obligation_id"], {"outcome": "open"})
            outcome = "outcome_unknown" if settlement.get("reason") == "outcome_unknown" else settlement["outcome"]
            pairs.append(({**item, "stream": item["payload"]["id"].partition("/")[0].rpartition("-")[0]}, outcome))
    return pairs
