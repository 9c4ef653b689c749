#!/usr/bin/env python3
"""Takes three nodes of one size through a deploy, a leader change and an outage of the archive.

Run it in the product's root: measure_size.py DIMENSION SIZE OUTPUT_DIRECTORY [--heap 256m].
It prints one JSON document, and keeps the logs in OUTPUT_DIRECTORY. journal/sizes-at-the-limits.md has the method.
"""
import argparse
import collections
import contextlib
import json
import multiprocessing
import os
import pathlib
import re
import shutil
import subprocess
import sys
import threading
import time
from typing import Any, Iterator, NamedTuple, Optional

sys.dont_write_bytecode = True
SCRIPT_DIRECTORY = pathlib.Path(__file__).resolve().parent
sys.path.insert(0, str(SCRIPT_DIRECTORY.parents[2] / "repro"))
import limits_support
import scenario
import support

Document = dict[str, Any]
FAULT_COUNT = 3
WORKER_COUNT = 2
BYSTANDER_COUNT = 48
OUTAGE_S = 15
REBALANCE_S = 10
UNLIMITED_DRAIN_S = 20
BACKLOG_RATE_LIMIT = "2000/s"
PROCESSOR = """
  @ProcessorSpec(id = "%s", version = %d, start = StartPosition.EARLIEST, eventTypes = "%s", timerNames = "t*")
  public static class Processor%d implements Processor {
    public void process(Event event, ProcessorContext context) { %s }
  }"""
SHARED_SOURCE = """
  static final StateKey<Integer> COUNTER = StateKey.of("n", Integer.class);

  static int incrementCounter(ProcessorContext context, String id) {
    int count = context.get(COUNTER.forId(id)).orElse(0) + 1;
    context.set(COUNTER.forId(id), count);
    return count;
  }

  static void updateState(Event event, ProcessorContext context) {
    for (int index = 0; index < event.data().path("key_count").asInt(); index++) {
      context.set(COUNTER.forId("" + index), 0);
    }
    incrementCounter(context, "0");
  }

  static void createOutputs(Event event, ProcessorContext context) {
    var data = event.data();
    if (event.timer().isPresent()) {
      if (incrementCounter(context, "fired") % event.timer().get().data().asInt() == 0) {
        context.recordObligation(Obligation.of("work", "timers", 1));
      }
      return;
    }
    updateState(event, context);
    String name = data.path("name").asText();
    for (int index = 0; index < data.path("target_count").asInt(); index++) {
      Obligation obligation = Obligation.of("work", name + "-" + index, 1);
      context.recordObligation(data.has("has_account") ? obligation.withAccount(name) : obligation);
    }
    for (int index = 0; index < data.path("backlog_count").asInt(); index++) {
      context.recordObligation(Obligation.of("backlog", name + "-" + index % 10, 1));
    }
    int timerCount = data.path("timer_count").asInt();
    for (int index = 0; index < timerCount; index++) {
      Instant dueTime = Instant.ofEpochMilli(data.path("due_ms").asLong());
      context.setTimer("t" + (data.path("first_timer").asInt() + index), dueTime, timerCount);
    }
  }"""


class Workload(NamedTuple):
    """Each stream gets setup_data once, and round_data during each fault. A round causes effects at "work"."""

    stream_count: int
    processor_count: int = 1
    setup_data: Document = {}
    round_data: Document = {"target_count": 1}
    work_settings: Document = {}


def create_workload(dimension: str, size: int) -> Workload:
    if dimension == "processors":
        return Workload(5000, size)
    if dimension == "keys":
        return Workload(1000, 4, {"key_count": size})
    if dimension == "accounts":
        accounts = {f"s{index}": {"token": "env:WORK_TOKEN", "rate_limit": "50/s"} for index in range(size)}
        return Workload(size, 1, {}, {"target_count": 1, "has_account": True}, {"accounts": accounts})
    if dimension == "targets":
        return Workload(2000, 1, {}, {"target_count": size // 2000}, {"per_target": {"rate_limit": "1/s"}})
    if dimension == "timers":
        setup_data = {"timer_count": size // 1000, "due_ms": int(time.time() + 30 * 86400) * 1000}
        return Workload(1000, 1, setup_data, {"timer_count": size // 1000 // FAULT_COUNT})
    return Workload(10_000, 1, {"backlog_count": size // 10_000})


def create_source(processor_count: int, version: int) -> str:
    processors = [
        ("bystander", "probe", 'context.recordObligation(Obligation.of("bystander", "probe", 1));'),
        ("outputs", "work", "createOutputs(event, context);"),
        *((f"state-{index}", "work", "updateState(event, context);") for index in range(1, processor_count)),
    ]
    classes = [
        PROCESSOR % (name, version, event_type, index, body)
        for index, (name, event_type, body) in enumerate(processors)
    ]
    return "public class Processors {" + SHARED_SOURCE + "".join(classes) + "\n}"


def build_agent(directory: pathlib.Path) -> pathlib.Path:
    classes, manifest, jar = directory / "agent", directory / "manifest", directory / "agent.jar"
    manifest.write_text("Premain-Class: LoopProbe\n")
    javac = [support.find_java_tool("javac"), "-proc:none", "-cp", support.get_class_path(), "-d", classes]
    subprocess.run([*javac, SCRIPT_DIRECTORY / "LoopProbe.java"], check=True)
    subprocess.run([support.find_java_tool("jar"), "cfm", jar, manifest, "-C", classes, "."], check=True)
    return jar


class CountingProvider(limits_support.FastProvider):
    """Counts the distinct idempotency keys at "work", and the calls at "backlog"."""

    def __init__(self) -> None:
        self.work_count = multiprocessing.Value("q", 0, lock=False)
        self.backlog_count = multiprocessing.Value("q", 0, lock=False)
        self.keys: set[bytes] = set()
        super().__init__(self.count_call)

    def count_call(self, head: bytes, body: bytes) -> bytes:
        if head.startswith(b"POST /work"):
            self.keys.add(head.lower().partition(b"idempotency-key:")[2].partition(b"\r")[0])
            self.work_count.value = len(self.keys)
        elif head.startswith(b"POST /backlog"):
            self.backlog_count.value += 1
        return support.encode_response(200, b"{}")


class Trial:
    def __init__(self, deployment: scenario.Deployment, provider: CountingProvider, options: argparse.Namespace):
        self.deployment, self.provider, self.options = deployment, provider, options
        self.workload = create_workload(options.dimension, options.size)
        self.round_count = 0
        self.workers: list[subprocess.Popen] = []
        self.stopped_pids: set[int] = set()
        self.phases: dict[str, Document] = {}
        self.bystander_samples: list[list[Optional[float]]] = []  # start time and end time
        self.log_offsets: collections.Counter = collections.Counter()

    def create_providers(self, **backlog_settings: Any) -> Document:
        return {
            **self.provider.get_configuration("work", **self.workload.work_settings),
            **self.provider.get_configuration("backlog", **backlog_settings),
            **self.provider.get_configuration("bystander"),
        }

    def run_command(self, *arguments: str) -> None:
        result = self.deployment.run_command(*arguments)
        if result.returncode != 0:
            raise RuntimeError(f"{arguments} exited with {result.returncode}: {result.stderr[-300:]}")

    def wait_for(self, condition: Any, description: str) -> None:
        if not scenario.wait_until(condition, self.options.timeout_s):
            raise TimeoutError(f"{description}: not within {self.options.timeout_s} s")

    def start_cluster(self) -> None:
        output_directory = self.options.output_directory
        os.environ["WORK_TOKEN"] = "mock-token"
        gc_option = f" -Xlog:gc:file={output_directory}/gc-%p.log:timemillis"
        os.environ["SURETY_JAVA_OPTS"] = os.environ.get("SURETY_JAVA_OPTS", "") + gc_option
        agent_option = f"-javaagent:{build_agent(self.deployment.directory)}={output_directory}"
        heap_option = f" -Xmx{self.options.heap}" if self.options.heap else ""
        limits_support.set_node_options(self.deployment, agent_option + heap_option)
        self.builds = [
            self.deployment.compile_class(create_source(self.workload.processor_count, version)) for version in (1, 2)
        ]
        self.deployment.start_nodes(self.create_providers(rate_limit=BACKLOG_RATE_LIMIT), 3)
        self.workers = self.deployment.start_workers(WORKER_COUNT, self.builds[0])
        (self.deployment.directory / "volume").mkdir()
        self.link_archive("volume")
        self.run_command("archive", "enable", str(self.deployment.directory / "mount" / "archive"))
        self.wait_for(lambda: self.deployment.request_json("/v1/archive")["state"] == "active", "an active archive")
        for index in range(BYSTANDER_COUNT):
            threading.Thread(target=self.run_bystander, args=(f"bystander-{index}",), daemon=True).start()

    def link_archive(self, target: str) -> None:
        """Replaces the archive's parent atomically. While target is no directory, every access fails."""
        link = self.deployment.directory / "link"
        link.symlink_to(target)
        link.rename(self.deployment.directory / "mount")

    def run_bystander(self, stream: str) -> None:
        """Repeats each append until its effect is fulfilled, and starts the next one a second later."""
        path = f"/v1/streams/{stream}/events?wait=settled&timeout=2s"
        while not self.deployment.is_closed:
            sample = [time.time(), None]
            self.bystander_samples.append(sample)
            event = {"id": str(sample[0]), "type": "probe"}
            while not self.deployment.is_closed:
                status, body = limits_support.send_request(self.deployment, path, event, 4)
                outcomes = json.loads(body).get("outcomes", []) if status == 200 else []
                if [item["outcome"] for item in outcomes] == ["fulfilled"]:
                    sample[1] = time.time()
                    break
                time.sleep(0.1)
            time.sleep(1)

    def append_to_streams(self, event_id: str, data: Document, indexes: range) -> None:
        prefix = self.options.stream_prefix
        appends = [
            (f"{prefix}{index}", {"id": event_id, "type": "work", "data": {"name": f"s{index}", **data}})
            for index in indexes
        ]
        deadline = time.monotonic() + self.options.timeout_s
        while appends:
            batch, appends = appends[:1000], appends[1000:]
            request = [{"stream": stream, "events": [event]} for stream, event in batch]
            status, body = limits_support.send_request(self.deployment, "/v1/appends", request)
            statuses = [item["status"] for item in json.loads(body)["results"]] if status == 200 else [0] * len(batch)
            if refused := [append for append, item_status in zip(batch, statuses) if item_status != 200]:
                if time.monotonic() > deadline:
                    raise TimeoutError(f"the appends of {event_id}: status={status} body={body[:200]!r}")
                appends = refused + appends
                time.sleep(0.1)

    def append_round(self, start: int = 0, step: int = 1) -> None:
        """In the workload of timers, a round makes a third of the pending timers due."""
        data = dict(self.workload.round_data)
        if "timer_count" in data:
            data.update(first_timer=self.round_count * data["timer_count"], due_ms=int(time.time() * 1000))
        self.append_to_streams(f"round-{self.round_count}", data, range(start, self.workload.stream_count, step))

    def sum_metric(self, name: str) -> float:
        """Returns the sum over the running nodes, or infinity if one does not answer."""
        total = 0.0
        for node in self.deployment.nodes:
            if node["child"].poll() is None:
                status, body = limits_support.send_request(self.deployment, "/metrics", timeout_s=5, node=node)
                values = re.findall(rf"^{name}(?:{{.*}})? (\S+)$", body.decode(), re.MULTILINE)
                total += sum(map(float, values)) if status == 200 else float("inf")
        return total

    def get_open_count(self, provider_name: str) -> Optional[int]:
        status, body = limits_support.send_request(self.deployment, "/v1/providers", timeout_s=5)
        providers = json.loads(body)["providers"] if status == 200 else []
        return next((item["open_count"] for item in providers if item["name"] == provider_name), None)

    def wait_for_round(self, start_time: float) -> float:
        self.round_count += 1
        expected_count = self.round_count * self.workload.stream_count * self.workload.round_data.get("target_count", 1)
        self.wait_for(lambda: self.provider.work_count.value >= expected_count, f"{expected_count} effects")
        self.wait_for(lambda: self.sum_metric("surety_behind_hosts") == 0, "no host is behind")
        self.wait_for(lambda: self.get_open_count("work") == 0, "every effect has its outcome")
        now = time.time()
        self.wait_for(lambda: all(end for start, end in self.bystander_samples if start < now), "the bystanders")
        return round(time.time() - start_time, 1)

    def read_term_ends(self) -> dict[str, int]:
        """Counts the reasons for which running nodes have stopped leading since the last call."""
        reasons: collections.Counter = collections.Counter()
        for child in self.deployment.children:
            text = child.log_file.read_text(errors="replace")[self.log_offsets[child.pid] :]
            self.log_offsets[child.pid] += len(text)
            reasons.update(re.findall(r"No longer leading group \S+: (\w+)", text))
        return dict(reasons)

    @contextlib.contextmanager
    def record_phase(self, name: str) -> Iterator[Document]:
        phase = self.phases[name] = {"start_time": time.time()}
        try:
            yield phase
        finally:
            phase.update(end_time=time.time(), term_ends=self.read_term_ends())
            print(name, phase, file=sys.stderr, flush=True)

    def run_phases(self) -> None:
        with self.record_phase("start"):
            self.start_cluster()
        with self.record_phase("setup"):
            self.run_command("providers", "pause", "backlog")
            self.append_to_streams("setup", self.workload.setup_data, range(self.workload.stream_count))
            time.sleep(2)
            self.wait_for(lambda: self.sum_metric("surety_behind_hosts") == 0, "no host is behind")
            self.phases["setup"]["backlog_count"] = self.get_open_count("backlog")
            self.run_command("providers", "resume", "backlog")
        with self.record_phase("deploy") as phase:
            for worker in self.workers:
                self.stopped_pids.add(worker.pid)
                worker.terminate()
            for worker in self.workers:
                worker.wait(60)
            self.append_round()
            self.workers = [self.deployment.start_worker(self.builds[1]) for _ in range(WORKER_COUNT)]
            phase["recovery_s"] = self.wait_for_round(time.time())
        with self.record_phase("leader_change") as phase:
            node = max(self.deployment.nodes, key=get_last_metadata_term)
            self.append_round(0, 2)
            self.stopped_pids.add(node["child"].pid)
            node["child"].kill()
            node["child"].wait()
            kill_time = time.time()
            self.append_round(1, 2)
            phase["recovery_s"] = self.wait_for_round(kill_time)
        with self.record_phase("restart") as phase:
            self.deployment.restart_node(node)
            self.wait_for(lambda: support.is_ready(node), "the restarted node is ready")
            phase["recovery_s"] = round(time.time() - phase["start_time"], 1)
            time.sleep(REBALANCE_S)
        with self.record_phase("archive_outage") as phase:
            self.link_archive(os.devnull)
            initial_count = self.provider.work_count.value
            self.append_round()
            time.sleep(max(0, phase["start_time"] + OUTAGE_S - time.time()))
            phase["effects_in_outage"] = self.provider.work_count.value - initial_count
            self.link_archive("volume")
            phase["outage_s"] = round(time.time() - phase["start_time"], 1)
            phase["recovery_s"] = self.wait_for_round(time.time())
        if self.options.dimension == "backlog":
            with self.record_phase("unlimited_drain") as phase:
                self.run_command("providers", "apply", self.deployment.write_providers(self.create_providers()))
                initial_count = self.provider.backlog_count.value
                time.sleep(UNLIMITED_DRAIN_S)
                phase["calls_per_s"] = (self.provider.backlog_count.value - initial_count) // UNLIMITED_DRAIN_S
                phase["backlog_count"] = self.get_open_count("backlog")

    def read_logs(self, pattern: str, kind: str, pids: list[int]) -> list[tuple[str, ...]]:
        paths = [self.options.output_directory / f"{kind}-{pid}.log" for pid in pids]
        return [match for path in paths if path.exists() for match in re.findall(pattern, path.read_text(), re.M)]

    def create_report(self) -> Document:
        children = self.deployment.children
        node_pids = [child.pid for child in children if "node" in child.args]
        worker_pids = [child.pid for child in children if "worker" in child.args]
        gc_pattern = r"^\[(\d+)ms\].* Pause (Young|Full).*->(\d+)M\(\d+M\) ([\d.]+)ms"
        node_pauses = self.read_logs(gc_pattern, "gc", node_pids)
        worker_pauses = self.read_logs(gc_pattern, "gc", worker_pids)
        delays = self.read_logs(r"^delay (\d+) (\S+) (\d+) (\d+)$", "loops", node_pids)
        for phase in self.phases.values():

            def select_rows(rows: list[tuple[str, ...]]) -> list[tuple[str, ...]]:
                return [row for row in rows if phase["start_time"] <= int(row[0]) / 1000 < phase["end_time"]]

            durations = [
                (end or time.time()) - start
                for start, end in self.bystander_samples
                if phase["start_time"] <= (end or self.end_time) <= phase["end_time"]
            ]
            phase.update(
                node_heap_mib=max((int(row[2]) for row in select_rows(node_pauses)), default=0),
                worker_heap_mib=max((int(row[2]) for row in select_rows(worker_pauses)), default=0),
                gc_pause_ms=max((round(float(row[3])) for row in select_rows(node_pauses)), default=0),
                full_gc_count=sum(row[1] == "Full" for row in select_rows(node_pauses)),
                loop_delay_ms=max((int(row[2]) for row in select_rows(delays)), default=0),
                loop_cpu_ms=max((int(row[3]) for row in select_rows(delays)), default=0),
                bystander_s=round(max(durations, default=0), 1),
            )
        exited = [child for child in children if child.poll() is not None and child.pid not in self.stopped_pids]
        return {
            "dimension": self.options.dimension,
            "size": self.options.size,
            "heap": self.options.heap,
            "stream_prefix": self.options.stream_prefix,
            "node_exits": [limits_support.describe_exit(child) for child in exited if child.pid in node_pids],
            "worker_exits": [limits_support.describe_exit(child) for child in exited if child.pid in worker_pids],
            "phases": self.phases,
        }

    @property
    def end_time(self) -> float:
        return max(phase["end_time"] for phase in self.phases.values())


def get_last_metadata_term(node: Document) -> int:
    terms = re.findall(r"Leading group metadata in term (\d+)", node["child"].log_file.read_text(errors="replace"))
    return max(map(int, terms), default=0)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dimension", choices=["processors", "keys", "accounts", "targets", "timers", "backlog"])
    parser.add_argument("size", type=int)
    parser.add_argument("output_directory", type=lambda text: pathlib.Path(text).resolve())
    parser.add_argument("--heap", help="the nodes' -Xmx, such as 256m")
    parser.add_argument("--stream-prefix", default="s", help="precedes the index in a stream's name")
    parser.add_argument("--timeout-s", type=int, default=180, help="the timeout of each wait")
    options = parser.parse_args()
    options.output_directory.mkdir(parents=True)
    scenario.prepare_check(3600)
    provider = CountingProvider()
    with scenario.create_deployment() as deployment:
        trial = Trial(deployment, provider, options)
        failure = "interrupted"
        try:
            trial.run_phases()
            failure = None
        except (TimeoutError, RuntimeError) as error:
            failure = str(error)
        finally:
            for child in deployment.children:
                shutil.copy(child.log_file, options.output_directory / f"process-{child.pid}.log")
            print(json.dumps({**trial.create_report(), "failure": failure}), flush=True)


if __name__ == "__main__":
    main()
