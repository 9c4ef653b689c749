#!/usr/bin/env python3
"""Records waits, state reads and imported timers on six nodes in three zones, and checks the record.

The faults: two dead nodes with lost and old disks, set-replicas beside dead nodes, a lost zone, deploys, trims
and a restore from the archive. FAULT_SEED chooses the nodes, and KEEP_DIRECTORY keeps the logs. A run takes minutes.
"""
import bisect
import collections
import dataclasses
import datetime
import http.client
import itertools
import json
import os
import pathlib
import random
import shutil
import signal
import subprocess
import sys
import threading
import time
from typing import Any, Callable, Optional

sys.path.insert(0, str(pathlib.Path(__file__).parent / "lib"))
import blackbox
import support

SOURCE = """
@ProcessorSpec(id = "chain", start = StartPosition.EARLIEST, version = VERSION, timerNames = "renewal/*",
    eventTypes = {"chain.*", Outcome.EVENT_TYPE})
public class ChainProcessor implements Processor {
  static final StateKey<Long> COUNT = StateKey.of("count", Long.class);

  public void process(Event event, ProcessorContext context) {
    if (event.timer().isPresent()) {
      recordStep(context, event.timer().get().name().substring("renewal/".length()), "timer");
    } else if (event.outcome().isPresent()) {
      String tag = event.outcome().get().obligation().tag();
      if (tag.startsWith("first:")) {
        recordStep(context, tag.substring("first:".length()), "followup");
      }
    } else if (event.type().equals("chain.requested")) {
      context.set(COUNT, context.get(COUNT).orElse(0L) + 1);
      recordStep(context, event.id(), "first");
      context.emitEvent("chain.emitted", event.id());
      context.sendEvent(event.data().asText(), "chain.sent", event.id());
    } else if (event.type().equals("chain.subscribed")) {
      recordStep(context, event.id(), "imported");
      context.setTimer("renewal/" + event.id(), Instant.parse(event.data().asText()));
    } else {
      recordStep(context, event.data().asText(), event.type().substring("chain.".length()));
    }
  }

  static void recordStep(ProcessorContext context, String id, String step) {
    context.recordObligation(Obligation.of("keyed", step, List.of(id, step)).withTag(step + ":" + id));
  }
}
"""
AWAITED_STEPS = ("first", "emitted", "followup")
STREAMS = [f"{prefix}-{index}" for prefix in ("kept", "trimmed") for index in range(16)]
NODE_COUNT = 6
RANDOM = random.Random(int(os.environ.get("FAULT_SEED", "1")))
START_TIME = time.monotonic()


def log_step(message: str) -> None:
    print(f"{time.monotonic() - START_TIME:6.1f} s {message}", flush=True)


@dataclasses.dataclass
class History:
    """What clients were told between two restores."""

    offsets: dict[str, dict[str, Optional[int]]] = dataclasses.field(
        default_factory=lambda: collections.defaultdict(dict)
    )
    state_reads: list[tuple[str, int, int]] = dataclasses.field(default_factory=list)


class Trial:
    def __init__(self, deployment: support.Deployment) -> None:
        self.deployment = deployment
        self.provider = support.ScriptedProvider(support.API_PORT + 19)
        self.provider.create_response = self.apply_effect
        self.effect_keys: dict[tuple[str, str], set[str]] = collections.defaultdict(set)
        self.effect_times: dict[tuple[str, str], float] = {}
        self.history = History()
        self.settled_ids: set[str] = set()
        self.imports: dict[str, tuple[str, dict[str, Any], bool, float]] = {}
        self.progress_times: dict[str, float] = {}
        self.violations: dict[str, list[Any]] = collections.defaultdict(list)
        self.counts: collections.Counter = collections.Counter()
        self.sequence = itertools.count()
        self.connections = threading.local()
        self.stop_signal = threading.Event()
        self.threads: list[threading.Thread] = []
        self.workers: list[subprocess.Popen] = []
        self.version = 0

    def require(self, condition: Any, name: str, *details: Any) -> None:
        if not condition:
            self.violations[name].append(details)
            if len(self.violations[name]) <= 3:
                log_step(f"VIOLATION {name}: {str(details)[:1500]}")

    def apply_effect(self, request: support.Request) -> Optional[bytes]:
        step = tuple(json.loads(request.body)["payload"])
        self.effect_keys[step].add(request.key)
        self.effect_times.setdefault(step, time.time())
        return None if random.random() < 0.01 else support.encode_response(200, b"{}")

    def send_request(self, method: str, path: str, document: Any = None) -> tuple[int, Any]:
        address = random.choice(self.deployment.nodes)["url"].removeprefix("http://")
        connections = vars(self.connections)
        connection = connections.pop(address, None) or http.client.HTTPConnection(address, timeout=12)
        headers = {"Authorization": f"Bearer {self.deployment.token}", "Content-Type": "application/json"}
        try:
            connection.request(method, path, None if document is None else json.dumps(document), headers)
            response = connection.getresponse()
            body = response.read()
        except (OSError, http.client.HTTPException):
            connection.close()
            return 0, None
        connections[address] = connection
        self.require(response.status != 500, "internal_error", path, body)
        return response.status, json.loads(body or "null")

    def retry_request(self, method: str, path: str, document: Any = None, is_load: bool = False) -> Any:
        """Returns None if is_load and the load has been stopped."""
        deadline = time.monotonic() + 90
        while not (is_load and self.stop_signal.is_set()):
            status, body = self.send_request(method, path, document)
            if 200 <= status < 300:
                return body
            if status not in (0, 429, 503) or time.monotonic() > deadline:
                self.require(False, "request_failed", method, path, status, body)
                break
            time.sleep(0.05)
        return None

    def append_request(self, stream: str, event_id: str, condition: str, is_load: bool = True) -> Optional[str]:
        """Returns the wait_status, after checking what it claims."""
        offsets = self.history.offsets[stream]
        offsets.setdefault(event_id, None)
        event = {"id": event_id, "type": "chain.requested", "data": f"sink-{stream[-1]}"}
        path = f"/v1/streams/{stream}/events?wait={condition}&timeout=5s"
        if not (answer := self.retry_request("POST", path, event, is_load)):
            return None
        offset, status = answer["offsets"][0], answer["wait_status"]
        self.require(offsets[event_id] in (None, offset), "offset_changed", stream, event_id, offsets[event_id], offset)
        offsets[event_id] = offset
        self.counts[status] += 1
        self.require(status != "unknown" or stream.startswith("trimmed"), "unknown_without_trim", stream, answer)
        if status == "settled":
            missing_steps = [step for step in AWAITED_STEPS if (event_id, step) not in self.effect_keys]
            self.require(not missing_steps, "settled_without_effect", event_id, missing_steps, answer)
            self.require(answer["outcome_count"] == 4, "wrong_outcome_count", event_id, answer)
            self.require(all(item["outcome"] == "fulfilled" for item in answer["outcomes"]), "not_fulfilled", answer)
            self.settled_ids.add(event_id)
            self.progress_times[stream] = time.monotonic()
        self.read_state(stream, offset, is_processed=status in ("processed", "settled"))
        return status

    def read_state(self, stream: str, offset: int, is_processed: bool) -> None:
        query = "" if is_processed and random.random() < 0.7 else f"?min_offset={offset}&timeout=1s"
        status, answer = self.send_request("GET", f"/v1/streams/{stream}/processors/chain/state{query}")
        self.require(status != 412 or not is_processed, "processed_but_412", stream, offset, answer)
        if status == 200:
            self.require(answer["next_offset"] > offset, "stale_state", stream, offset, query, answer)
            self.history.state_reads.append((stream, answer["next_offset"], answer["state"].get("count", 0)))

    def send_events(self, stream: str) -> None:
        while not self.stop_signal.wait(0.1):
            if self.history.offsets[stream] and random.random() < 0.15:
                event_id = random.choice(list(self.history.offsets[stream])[-60:])
            else:
                event_id = f"event-{next(self.sequence)}"
            self.append_request(stream, event_id, random.choice(["processed", "settled"]))

    def import_event(self, event_id: str, is_load: bool) -> None:
        stream, event, keeps_timers, _ = self.imports[event_id]
        path = f"/v1/streams/{stream}/events?import=true&keep_timers={json.dumps(keeps_timers)}&wait=processed"
        answer = self.retry_request("POST", path, event, is_load)
        if answer and answer["wait_status"] == "processed" and is_load and time.time() < self.imports[event_id][3]:
            self.require(answer["discarded_timer_count"] == (not keeps_timers), "wrong_timer_count", event_id, answer)

    def send_imports(self) -> None:
        while not self.stop_signal.wait(0.3):
            index, due_time = next(self.sequence), time.time() + 25
            due_at = datetime.datetime.fromtimestamp(due_time, datetime.timezone.utc).isoformat()
            event = {"id": f"import-{index}", "type": "chain.subscribed", "data": due_at}
            self.imports[event["id"]] = (f"trimmed-import-{index}", event, random.random() < 0.6, due_time)
            self.import_event(event["id"], is_load=True)

    def start_load(self) -> None:
        self.stop_signal.clear()
        self.threads = [threading.Thread(target=self.send_events, args=[name], daemon=True) for name in STREAMS * 2]
        self.threads.append(threading.Thread(target=self.send_imports, daemon=True))
        for thread in self.threads:
            thread.start()

    def stop_load(self) -> None:
        self.stop_signal.set()
        for thread in self.threads:
            thread.join()

    def check_state_reads(self) -> None:
        """A count is that of the events before next_offset. An unacknowledged event may be among them."""
        offsets = {
            stream: sorted(offset for offset in values.values() if offset is not None)
            for stream, values in self.history.offsets.items()
        }
        for stream, values in offsets.items():
            self.require(len(set(values)) == len(values), "offset_reused", stream)
        for stream, next_offset, count in self.history.state_reads:
            surplus = count - bisect.bisect_left(offsets[stream], next_offset)
            unknown_count = len(self.history.offsets[stream]) - len(offsets[stream])
            self.require(0 <= surplus <= unknown_count, "wrong_state", stream, next_offset, count, surplus)
        self.counts["state_reads"] += len(self.history.state_reads)

    def wait_for(self, description: str, condition: Callable[[], Any], timeout_s: float = 90) -> None:
        if not support.wait_until(condition, timeout_s):
            readiness = {
                node["name"]: blackbox.Cluster({"nodes": [node], "workers": []}).send_request("/health/ready")
                for node in self.deployment.nodes
            }
            print(readiness, self.deployment.run_command("cluster", "status").stdout, sep="\n")
            self.require(False, "stall", description)
            self.finish()
        log_step(description)

    def wait_for_progress(self) -> None:
        now = time.monotonic()
        self.wait_for("every stream settles", lambda: all(self.progress_times.get(name, 0) > now for name in STREAMS))

    def wait_for_replicas(self, replica_count: int) -> None:
        def is_converged() -> bool:
            status, cluster = self.send_request("GET", "/v1/cluster")
            return (
                status == 200
                and not cluster["warnings"]
                and all(len(partition["replicas"]) == replica_count for partition in cluster["partitions"])
                and all(map(support.is_ready, self.deployment.nodes))
            )

        self.wait_for(f"{replica_count} replicas, and no warning", is_converged)

    def set_replicas(self, replica_count: int) -> None:
        self.retry_request("PUT", "/v1/cluster/replicas", {"replica_count": replica_count})
        log_step(f"set-replicas {replica_count}")

    def get_data_directory(self, node: dict[str, Any]) -> str:
        return node["arguments"][node["arguments"].index("--data") + 1]

    def copy_disks(self) -> None:
        for node in self.deployment.nodes:
            directory = self.get_data_directory(node)
            node["child"].send_signal(signal.SIGSTOP)
            subprocess.run(["cp", "-a", directory, f"{directory}.copy"], check=True)
            node["child"].send_signal(signal.SIGCONT)

    def kill_nodes(self, nodes: list[dict[str, Any]]) -> list[dict[str, Any]]:
        for node in nodes:
            self.require(node["child"].poll() is None, "node_exited", node["name"], node["child"].log_file)
            node["child"].kill()
        for node in nodes:
            node["child"].wait()
        log_step(f"killed {[node['name'] for node in nodes]}")
        return nodes

    def restart_nodes(self, nodes: list[dict[str, Any]], disks: list[str], *options: str) -> None:
        for node, disk in zip(nodes, disks):
            directory = self.get_data_directory(node)
            if disk != "intact":
                shutil.rmtree(directory)
            if disk == "old":
                subprocess.run(["cp", "-a", f"{directory}.copy", directory], check=True)
            node["child"] = self.deployment.start_command([*node["arguments"], *options])
        log_step(f"restarted {[node['name'] for node in nodes]} with disks {disks}")

    def deploy_workers(self) -> None:
        self.version += 1
        classes = self.deployment.compile_class(SOURCE.replace("VERSION", str(self.version)))
        for worker in self.workers:
            worker.kill()
        self.workers = [self.deployment.start_worker(classes) for _ in range(2)]
        log_step(f"deployed version {self.version}")

    def start_cluster(self) -> None:
        deployment = self.deployment
        deployment.write_providers({"keyed": self.provider.get_configuration(call_timeout="2s")})
        peers = ",".join(f"node-{index}=127.0.0.1:{support.API_PORT + 10 + index}" for index in range(NODE_COUNT))
        deployment.nodes = [
            deployment.start_node(
                *(f"node-{index}", support.API_PORT + index, peers, "--zone", f"zone-{index % 3}"),
                *("--replace-after", "10s", "--partitions", "12"),
            )
            for index in range(NODE_COUNT)
        ]
        support.require_precondition(deployment.wait_until_ready(120), "the nodes are ready within 120 s")
        self.deploy_workers()
        self.retry_request("PUT", "/v1/archive", {"url": str(deployment.directory / "archive")})
        self.wait_for("the archive is active", lambda: self.retry_request("GET", "/v1/archive")["state"] == "active")
        self.wait_for("chain is registered", lambda: self.retry_request("GET", "/v1/cluster")["processors"])
        self.retry_request("PUT", "/v1/retention", {"prefix": "trimmed-", "retention_seconds": 3})

    def inject_faults(self) -> None:
        nodes = self.deployment.nodes
        self.wait_for_progress()
        self.copy_disks()
        self.set_replicas(5)
        time.sleep(RANDOM.random())
        self.restart_nodes(self.kill_nodes(RANDOM.sample(nodes, 1)), [RANDOM.choice(["empty", "old"])])
        self.wait_for_replicas(5)
        for disks in RANDOM.sample([["empty", "intact"], ["old", "intact"], ["old", "empty"], ["old", "old"]], 2):
            dead_nodes = self.kill_nodes(RANDOM.sample(nodes, 2))
            self.deploy_workers()
            self.wait_for_progress()
            self.restart_nodes(dead_nodes, disks)
            self.wait_for_replicas(5)
        dead_nodes = self.kill_nodes(RANDOM.sample(nodes, 2))
        self.set_replicas(3)
        time.sleep(RANDOM.random() * 4)
        self.wait_for_progress()
        self.restart_nodes(dead_nodes, [RANDOM.choice(["empty", "old"]), "intact"])
        self.wait_for_replicas(3)
        dead_nodes = self.kill_nodes(nodes[RANDOM.randrange(3) :: 3])
        self.wait_for_progress()
        self.set_replicas(5)
        time.sleep(8 + RANDOM.random() * 6)
        self.wait_for_progress()
        self.restart_nodes(dead_nodes, RANDOM.sample(["intact", "empty", "old"], 2))
        self.wait_for_replicas(5)

    def repeat_appends(self, event_ids: dict[str, list[str]]) -> None:
        def repeat_stream(stream: str) -> None:
            for event_id in event_ids[stream]:
                event = {"id": event_id, "type": "chain.requested", "data": f"sink-{stream[-1]}"}
                offset = self.retry_request("POST", f"/v1/streams/{stream}/events", event)["offsets"][0]
                known_offset = self.history.offsets[stream].get(event_id)
                self.require(known_offset in (None, offset), "lost_event", stream, event_id, known_offset, offset)
                self.history.offsets[stream][event_id] = offset

        with blackbox.ThreadPoolExecutor(len(STREAMS)) as pool:
            list(pool.map(repeat_stream, STREAMS))
        for event_id in self.imports:
            stream, event, keeps_timers, _ = self.imports[event_id]
            path = f"/v1/streams/{stream}/events?import=true&keep_timers={json.dumps(keeps_timers)}"
            self.retry_request("POST", path, event)

    def restore_archive(self) -> None:
        """An event that had an effect must keep its offset. The others may be lost, and are appended again."""
        nodes = self.kill_nodes(self.deployment.nodes)
        self.stop_load()
        self.check_state_reads()
        previous, self.history = self.history, History()
        for stream, offsets in previous.offsets.items():
            for event_id, offset in offsets.items():
                self.history.offsets[stream][event_id] = offset if (event_id, "first") in self.effect_keys else None
        self.restart_nodes(nodes, ["empty"] * NODE_COUNT, "--restore-from", str(self.deployment.directory / "archive"))
        self.wait_for_replicas(5)
        self.retry_request("POST", "/v1/recovery/confirm", {"declaration": "archive_complete"})
        self.retry_request("POST", "/v1/providers/keyed/resume")
        self.repeat_appends({stream: list(offsets) for stream, offsets in previous.offsets.items()})
        self.start_load()
        self.wait_for_progress()
        self.restart_nodes(self.kill_nodes(RANDOM.sample(nodes, 2)), ["empty", "intact"])
        self.wait_for_replicas(5)
        self.wait_for_progress()

    def check_effects(self) -> None:
        self.stop_load()
        self.repeat_appends({stream: list(offsets) for stream, offsets in self.history.offsets.items()})
        self.check_state_reads()
        event_ids = [event_id for offsets in self.history.offsets.values() for event_id in offsets]
        expected = set(itertools.product(event_ids, (*AWAITED_STEPS, "sent")))
        # A repeated import may have been stored after its timer was due. That timer is listed as overdue.
        listed = self.retry_request("GET", "/v1/timers?discarded=true&limit=10000")
        overdue_ids = {item["name"].removeprefix("renewal/") for item in listed["timers"] if item["state"] == "overdue"}
        kept_ids = {event_id for event_id, (_, _, keeps_timers, _) in self.imports.items() if keeps_timers}
        self.counts.update(events=len(event_ids), kept_timers=len(kept_ids), overdue_timers=len(kept_ids & overdue_ids))
        expected |= {(event_id, "timer") for event_id in kept_ids - overdue_ids}
        support.wait_until(lambda: expected <= set(self.effect_keys), 60)
        time.sleep(2)
        self.require(expected <= set(self.effect_keys), "missing_effect", sorted(expected - set(self.effect_keys)))
        self.require(expected >= set(self.effect_keys), "surplus_effect", sorted(set(self.effect_keys) - expected))
        for step, keys in self.effect_keys.items():
            self.require(len(keys) == 1, "repeated_effect", step, keys)
            self.require(step[1] != "timer" or self.effect_times[step] >= self.imports[step[0]][3], "early_timer", step)
        self.counts["effects"] = len(self.effect_keys)
        self.counts["trimmed_records"] = sum(
            self.retry_request("GET", f"/v1/streams/{stream}")["first_offset"] for stream in STREAMS
        )
        self.kill_nodes(self.deployment.nodes)

    def finish(self) -> None:
        if directory := os.environ.get("KEEP_DIRECTORY"):
            os.makedirs(directory, exist_ok=True)
            for log_file in self.deployment.directory.glob("*.log"):
                shutil.copy(log_file, directory)
        violation_counts = {name: len(items) for name, items in self.violations.items()}
        blackbox.finish(not violation_counts, f"{dict(self.counts)} violations={violation_counts}")


with support.create_deployment() as deployment:
    signal.alarm(900)
    trial = Trial(deployment)
    trial.start_cluster()
    trial.start_load()
    trial.inject_faults()
    trial.restore_archive()
    trial.check_effects()
    trial.finish()
