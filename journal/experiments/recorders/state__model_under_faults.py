#!/usr/bin/env python3
"""Compares states with a model while they grow, shrink and are deleted, under deploys and node faults.

Each event edits text, list items and numbers of a few large values, or writes or removes many keys. Its obligation has a
digest of the state that the worker saw. Readers compare each state that the API returns with the model at its cursor.
STATE_SEED selects the events and the faults. With PREVIOUS_LAUNCHER, the cluster starts on 0.3.0 and is upgraded.

Expected: each digest and each state equals the model's, each event has one effect, and no stream stays parked.
"""
import collections
import decimal
import json
import os
import pathlib
import random
import shutil
import sys
import threading
import time
import zlib

sys.dont_write_bytecode = True
from deploy_support import compile_build, list_pages, list_parked, run_operator, scenario, start_build
from support import require_precondition, wait_until

SOURCE = """
@ProcessorSpec(id = "editor", start = StartPosition.EARLIEST, eventTypes = "edit.*", SPEC)
public class Editor implements Processor {
  record Item(String name, long count, double ratio, BigDecimal amount) {}

  record Document(int format, String text, List<Item> items) {}

  record Edit(String kind, String key, int index, int count, String text, Item item) {}

  record Edits(List<Edit> edits) {}

  record Report(String event_id, long event_count, long digest) {}

  static final StateKey<Long> TOTAL = StateKey.of("total", Long.class);

  static StateKey<Document> createKey(String name) {
    return StateKey.of(name, Document.class);
  }

  MIGRATION

  public void process(Event event, ProcessorContext context) {
    if (event.type().equals("edit.noted")) {
      return;
    }
    long digest = 0;
    for (String name : context.getStateKeyNames().headSet("t")) {
      Document document = context.get(createKey(name)).orElseThrow();
      var text = new StringBuilder(name + "|" + (document.format() - FORMAT) + "|" + document.text());
      for (Item item : document.items()) {
        text.append("|" + item.name() + "," + item.count() + "," + Double.doubleToLongBits(item.ratio()));
        text.append("," + item.amount().unscaledValue() + "," + item.amount().scale());
      }
      var checksum = new java.util.zip.CRC32();
      checksum.update(text.toString().getBytes(java.nio.charset.StandardCharsets.UTF_8));
      digest += checksum.getValue();
    }
    for (Edit edit : event.dataAs(Edits.class).edits()) {
      applyEdit(edit, context);
    }
    long total = context.get(TOTAL).orElse(0L) + 1;
    context.set(TOTAL, total);
    context.recordObligation(Obligation.of("keyed", event.stream(), new Report(event.id(), total, digest)));
  }

  static void applyEdit(Edit edit, ProcessorContext context) {
    StateKey<Document> key = createKey(edit.key());
    Document old = context.get(key).orElse(new Document(FORMAT, "", List.of()));
    String text = old.text();
    List<Item> items = new ArrayList<>(old.items());
    switch (edit.kind()) {
      case "remove" -> {
        List.copyOf(context.getStateKeyNames()).stream()
            .filter(name -> name.startsWith(edit.key()))
            .forEach(name -> context.remove(createKey(name)));
        return;
      }
      case "keys" -> {
        for (int index = 0; index < edit.count(); index++) {
          context.set(createKey(edit.key() + index), new Document(FORMAT, edit.text(), List.of()));
        }
        return;
      }
      case "fill" -> text = edit.text().repeat(edit.count());
      case "text" -> {
        int length = text.codePointCount(0, text.length());
        int start = edit.index() % (length + 1);
        int end = Math.min(length, start + edit.count());
        text = text.substring(0, text.offsetByCodePoints(0, start)) + edit.text()
            + text.substring(text.offsetByCodePoints(0, end));
      }
      default -> {
        int start = edit.index() % (items.size() + 1);
        items.subList(start, Math.min(items.size(), start + edit.count())).clear();
        items.add(start, edit.item());
      }
    }
    context.set(key, new Document(FORMAT, text, items));
  }

  static int getBuild() { return BUILD; }
}"""
MIGRATION = """public void migrateState(MigrationContext context) {
    int step = FORMAT - context.storedStateVersion();
    for (String name : context.getStateKeyNames().headSet("t")) {
      Document old = context.get(createKey(name)).orElseThrow();
      context.set(createKey(name), new Document(old.format() + step, old.text(), old.items()));
    }
  }"""
# The version, the state version and what a higher one means.
BUILDS = [(1, 1, ""), (2, 1, "REBUILD"), (3, 2, "MIGRATE"), (4, 2, "REBUILD"), (5, 3, "REBUILD"), (6, 4, "MIGRATE")]
BUILDS.append((7, 4, "REBUILD"))
ALPHABETS = ["ab", "abcdefghij 0123", "äöüßé", "漢字仮名", "😀😁😂🤣", '"\\/\n\t\x00\x7f\u2028', "aä漢😀\\"]
RATIOS = [0.0, -0.0, 0.1, 1e-7, 1e21, 5e-324, 1.7976931348623157e308, 2e23, 123456789.125, -1.0]
AMOUNTS = ["0", "1.10", "0.000000001", "1E+3", "-12345678901234567890.12345678901234567890", "0.00", "100"]
COUNTS = [0, -1, 2**63 - 1, -(2**63), 10**18, 10**18 - 1, 2**53 + 1, 7]
STREAM_COUNT = 24
SEED = int(os.environ.get("STATE_SEED", "1"))
NEW_LAUNCHER, OLD_LAUNCHER = scenario.blackbox.LAUNCHER, os.environ.get("PREVIOUS_LAUNCHER")
failures: list[str] = []
counts: collections.Counter = collections.Counter()


def record_failure(description: str) -> None:
    print(f"WRONG: {description}", flush=True)
    failures.append(description)


def compute_digest(state: dict[str, scenario.Document], expected_format: int = 0) -> int:
    digest = 0
    for name, document in state.items():
        parts = [name, str(document["format"] - expected_format), document["text"]]
        for item in document["items"]:
            sign, digits, exponent = decimal.Decimal(item["amount"]).as_tuple()
            unscaled = int("".join(map(str, digits))) * (-1 if sign else 1)
            bits = int.from_bytes(scenario.blackbox.struct.pack(">d", float(item["ratio"])), signed=True)
            parts.append(f"{item['name']},{item['count']},{bits},{unscaled},{-exponent}")
        digest += zlib.crc32("|".join(parts).encode())
    return digest


def apply_edit(state: dict[str, scenario.Document], edit: scenario.Document) -> None:
    key, kind, count = edit["key"], edit["kind"], edit["count"]
    if kind == "remove":
        for name in [name for name in state if name.startswith(key)]:
            del state[name]
    elif kind == "keys":
        state.update({f"{key}{index}": {"format": 0, "text": edit["text"], "items": []} for index in range(count)})
    else:
        document = state.setdefault(key, {"format": 0, "text": "", "items": []})
        if kind == "fill":
            document["text"] = edit["text"] * count
        elif kind == "text":
            start = edit["index"] % (len(document["text"]) + 1)
            document["text"] = document["text"][:start] + edit["text"] + document["text"][start + count :]
        else:
            start = edit["index"] % (len(document["items"]) + 1)
            document["items"][start : start + count] = [edit["item"]]


class Producer:
    """Appends the events of one stream in order, and keeps the model's digest after each."""

    def __init__(self, index: int) -> None:
        self.stream, self.index = f"document-{index}", index
        self.generator = random.Random(SEED * 1000 + index)
        self.state: dict[str, scenario.Document] = {}
        self.events: list[scenario.Document] = []
        self.digests = [0]
        self.lock = threading.Lock()

    def create_text(self, length: int) -> str:
        return "".join(self.generator.choices(self.generator.choice(ALPHABETS), k=length))

    def create_edit(self) -> scenario.Document:
        choose = self.generator.choice
        key = f"d{self.generator.randrange([1, 2, 4, 7][self.index % 4])}"
        edit = {"kind": "text", "key": key, "index": self.generator.randrange(10**6), "count": 0, "text": ""}
        draw = self.generator.random()
        if key not in self.state or draw < 0.04:
            repeat_counts = [0, 5, 12, 50, 100, 500] + [1500] * (self.index % 6 == 3)
            return {**edit, "kind": "fill", "text": self.create_text(40), "count": choose(repeat_counts)}
        if draw < 0.06:
            return {**edit, "kind": "remove", "key": choose([key, key, "k", "d"])}
        if draw < 0.07 and self.index % 5 == 0:
            key_count = choose([3, 70, 1100] + [11_000] * (self.index == 5))
            return {**edit, "kind": "keys", "key": "k", "count": key_count, "text": self.create_text(choose([1, 60]))}
        if draw < 0.35:
            item = {"name": self.create_text(3), "count": choose(COUNTS), "ratio": choose(RATIOS)}
            return {**edit, "kind": "item", "count": choose([0, 1, 1, 2]), "item": {**item, "amount": choose(AMOUNTS)}}
        return {**edit, "count": choose([0, 0, 1, 1, 9, 200]), "text": self.create_text(choose([0, 1, 1, 9, 150]))}

    def send_events(self) -> None:
        while not stop_signal.wait(self.generator.choice([0, 0, 0.1, 0.3, 1.0])):
            with self.lock:
                edits = []
                for _ in range(self.generator.choice([1, 1, 1, 2, 5])):
                    edits.append(self.create_edit())
                    apply_edit(self.state, edits[-1])
                self.digests.append(compute_digest(self.state))
                event = {"id": f"event-{len(self.events)}", "type": "edit.requested", "data": {"edits": edits}}
                self.events.append(event)
                deployment.append_events(self.stream, [event])

    def check_state(self) -> int:
        """Returns the number of events in the state that the API returns, or -1."""
        status, body = deployment.send_request(f"/v1/streams/{self.stream}/processors/editor/state")
        if status != 200:
            return -1
        state = json.loads(body, parse_float=str)["state"]
        total = state.pop("total", 0)
        stored_format = next((document["format"] for document in state.values()), 0)
        counts["state_reads"] += 1
        if compute_digest(state, stored_format) != self.digests[total]:
            record_failure(f"the state of {self.stream} after {total} events")
        return total


def check_states() -> None:
    generator = random.Random(SEED)
    while not stop_signal.wait(0.05):
        generator.choice(producers).check_state()


def compile_editor(index: int) -> str:
    version, state_version, change = BUILDS[index]
    spec = f"version = {version}, stateVersion = {state_version}"
    source = SOURCE.replace("SPEC", spec + f", onStateVersionChange = StateChange.{change}" * bool(change))
    source = source.replace("MIGRATION", MIGRATION * (change == "MIGRATE")).replace("FORMAT", str(state_version))
    class_path = f"{pathlib.Path(OLD_LAUNCHER).parent.parent}/lib/*" if OLD_LAUNCHER and not change else ""
    return compile_build(deployment, {"Editor": source.replace("BUILD;", f"{index};")}, class_path)


def retry_parked() -> None:
    parked = list_parked(deployment)
    for item in parked:
        if item["reason"] == "event_failed":
            record_failure(f"an event is blamed: {json.dumps(item)[:600]}")
    for reason in {item["reason"] for item in parked}:
        counts[reason] += 1
        list_pages(deployment, f"/v1/processors/editor/retry?reason={reason}", {})


def restart_nodes(nodes: list[scenario.Document], wipes_disk: bool) -> None:
    for node in nodes:
        node["child"].kill()
    for node in nodes:
        node["child"].wait()
        if wipes_disk:
            shutil.rmtree(node["arguments"][4])
        deployment.restart_node(node)
    require_precondition(deployment.wait_until_ready(120), "the nodes are ready within 120 s")


def restore_archive() -> None:
    for producer in producers:
        producer.lock.acquire()
    for node in deployment.nodes:
        if "--restore-from" not in node["arguments"]:
            node["arguments"] += ["--restore-from", str(archive_directory)]
    restart_nodes(deployment.nodes, wipes_disk=True)
    for producer in producers:
        deployment.append_events(producer.stream, producer.events[-100:])
        producer.lock.release()
    run_operator(deployment, "recovery", "confirm", "--archive-complete")
    run_operator(deployment, "providers", "resume", "keyed")


def deploy_build(index: int) -> None:
    old_workers = workers[:]
    workers[:] = [start_build(deployment, builds[index]) for _ in range(generator.choice([1, 2]))]
    time.sleep(generator.uniform(0, 3))
    for worker in old_workers:
        generator.choice([worker.kill, worker.terminate])()


scenario.prepare_check(900)
generator, stop_signal = random.Random(SEED), threading.Event()
with scenario.create_deployment() as deployment:
    builds = list(deployment.pool.map(compile_editor, range(len(BUILDS))))
    providers = deployment.provider.get_configuration("keyed")
    add_declarations = scenario.blackbox.add_declarations
    if OLD_LAUNCHER:
        deployment.launcher, scenario.blackbox.add_declarations = OLD_LAUNCHER, lambda provider: provider
    deployment.start_nodes(providers, 3)
    deployment.launcher, scenario.blackbox.add_declarations = OLD_LAUNCHER or NEW_LAUNCHER, add_declarations
    workers = [start_build(deployment, builds[0])]
    producers = [Producer(index) for index in range(STREAM_COUNT)]
    for producer in producers:
        deployment.append_event(producer.stream, "note", "edit.noted")  # It has no effect, so a rerun selects it.
    tasks = [deployment.pool.submit(task) for task in [check_states, *(each.send_events for each in producers)]]
    time.sleep(10)
    if OLD_LAUNCHER:
        deployment.launcher = NEW_LAUNCHER
        deployment.write_providers(providers)
        for node in deployment.nodes:
            deployment.stop_nodes([node])
            restart_nodes([node], wipes_disk=False)
        time.sleep(5)
        workers.append(start_build(deployment, builds[0]))
        time.sleep(10)
    archive_directory = deployment.directory / "archive"
    archive_directory.mkdir()
    run_operator(deployment, "archive", "enable", str(archive_directory))
    require_precondition(
        wait_until(lambda: "active" in deployment.run_command("archive", "status").stdout, 60), "the archive is active"
    )
    faults = ["deploy"] * 6 + ["rollback", "rerun", "kill", "wipe"] * 2 + ["kill all", "restore"]
    generator.shuffle(faults)
    build_index = 0
    for fault in faults:
        time.sleep(generator.uniform(2, 6))
        print(f"{fault}: build {BUILDS[build_index]}, {len(deployment.provider.effects)} effects", flush=True)
        if fault == "deploy":
            build_index += 1
            deploy_build(build_index)
        elif fault == "rollback":
            deploy_build(max(0, build_index - 1))
            time.sleep(8)
            retry_parked()
            deploy_build(build_index)
        elif fault == "rerun":
            status, _ = deployment.send_request("/v1/processors/editor/rerun?since=2020-01-01T00:00:00Z", b"{}")
            counts[f"rerun_status_{status}"] += 1
        elif fault == "restore":
            restore_archive()
        else:
            restart_nodes(generator.sample(deployment.nodes, 3 if fault == "kill all" else 1), fault == "wipe")
    stop_signal.set()
    for task in tasks:
        task.result()
    time.sleep(5)
    retry_parked()
    deployment.acknowledged = {key: offset for key, offset in deployment.acknowledged.items() if key[1] == "event-0"}
    verdict = deployment.verify_history(120)
    for producer in producers:
        if not wait_until(lambda: producer.check_state() == len(producer.events), 20):
            record_failure(f"the state of {producer.stream} lacks some of its {len(producer.events)} events")
    digests = {producer.stream: producer.digests for producer in producers}
    for call in deployment.provider.effects:
        if call.payload["digest"] != digests[call.stream][int(call.payload["event_id"].split("-")[1])]:
            record_failure(f"the digest of {call.stream} at {call.payload['event_id']}")
    parked = list_parked(deployment)
    figure = f"{dict(verdict.count_outcomes())} {dict(counts)} parked={parked[:2]} failures={failures[:3]}"
    scenario.finish_check(not parked and not failures, figure, verdict.violations)
