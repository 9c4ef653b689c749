#!/usr/bin/env python3
"""usage: stress.py DISTRIBUTION SEED SECONDS DIRECTORY, with a distribution from build.sh.

Three nodes with disks that report 16 MB run under load, hung syncs, full disks, pauses and SIGKILL.
node-2 has a small heap and another locale. node-3 applies entries as a follower. With --slow-syncs, every sync
takes up to 60 ms and none hangs. From 0.4.0 on, pass --success. Exits with 1 if digests differ.
"""
import collections
import http.server
import json
import os
import pathlib
import random
import re
import signal
import sys
import threading
import time

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[3] / "repro"))
import replication_support as cluster_support
from replication_support import blackbox, support

distribution, seed, duration_s, directory = sys.argv[1], int(sys.argv[2]), int(sys.argv[3]), pathlib.Path(sys.argv[4])
JAVA_OPTIONS = ["-Xmx512m", "-Xmx192m -Duser.language=tr -Duser.country=TR", "-Xmx512m -Dapplies=true"]
blackbox.LAUNCHER = f"{distribution}/bin/surety"
support.get_distribution_directory = lambda: distribution
directory.mkdir()
cluster = cluster_support.Cluster(directory, 3, 4, True)
if "--success" in sys.argv:
    cluster.write_providers({"keyed": {"connector": "http", "url": f"http://127.0.0.1:{support.PROVIDER_PORT}/effects",
                                       "success": {"statuses": [200]}, "contract": {"key_retention": "24h"}}})
else:
    cluster.configuration_file.write_text(json.dumps({"providers": {"keyed": {
        "connector": "http", "url": f"http://127.0.0.1:{support.PROVIDER_PORT}/effects", "contract": {"key_retention": "24h"}}}}))
faults, counts, stopped = random.Random(seed), collections.Counter(), threading.Event()


class Provider(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def do_POST(self):
        self.rfile.read(int(self.headers["Content-Length"]))
        body = b'{"state":"applied"}'
        self.wfile.write(b"HTTP/1.1 %d X\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s"
                         % (503 if random.random() < 0.02 else 200, len(body), body))


def start_node(node):
    os.environ["SURETY_JAVA_OPTS"] = "-XX:ActiveProcessorCount=2 " + JAVA_OPTIONS[cluster.nodes.index(node)]
    node.start_process()


def append_events(number):
    draws = random.Random(seed * 100 + number)
    while not stopped.wait(0.02):
        events = [{"id": f"{draws.getrandbits(64):x}", "type": "effect.requested", "data": {
            "state": draws.randbytes(draws.choice([5, 5, 200, 8000 if "--slow-syncs" in sys.argv else 2000])).hex(),
            "effects": [{"provider": "keyed", "target": f"t{draws.randrange(3)}", "ttl_ms": draws.choice([50, 5000, 600000])}],
        }} for _ in range(draws.randint(1, 4))]
        status, _ = draws.choice(cluster.nodes).send_request(f"/v1/streams/s{int(draws.paretovariate(0.3)) % 3000}/events", events, 1)
        counts["events"] += len(events) if status == 200 else 0


def inject_fault(node):
    kinds = faults.sample(["is_sync_blocked", "is_full", "pause", "kill", "kill"], faults.randint(1, 3))
    for kind in kinds:
        counts[kind] += 1
        if kind == "kill":
            node.kill_process()
        elif kind == "pause":
            node.process.send_signal(signal.SIGSTOP)
        else:
            node.set_disk_fault(**{kind: 1})
        time.sleep(faults.uniform(0.2, 4))
    node.set_disk_fault(is_sync_blocked=0, is_full=0)
    node.process.send_signal(signal.SIGCONT)
    if node.has_exited():
        start_node(node)
    deadline = time.monotonic() + 20
    while time.monotonic() < deadline and not node.is_ready():
        time.sleep(0.1)
    if faults.random() < 0.3:  # often just after it has installed a snapshot
        counts["kill"] += 1
        time.sleep(faults.uniform(0, 1))
        node.kill_process()
        start_node(node)
    cluster_support.wait_until_ready(cluster.nodes, 20)
    time.sleep(1)


def slow_down_syncs():
    while not stopped.wait(0.005):
        for node in cluster.nodes:
            node.set_disk_fault(is_sync_blocked=1)
        time.sleep(random.uniform(0.01, 0.06))
        for node in cluster.nodes:
            node.set_disk_fault(is_sync_blocked=0)
        time.sleep(0.008)


server = http.server.ThreadingHTTPServer(("127.0.0.1", support.PROVIDER_PORT), Provider)
server.handle_error = lambda *_: None
threading.Thread(target=server.serve_forever, daemon=True).start()
try:
    for each in cluster.nodes:
        each.set_disk_fault(total_bytes=16 << 20)
        start_node(each)
    assert cluster_support.wait_until_ready(cluster.nodes, 90), [each.get_readiness_detail() for each in cluster.nodes]
    os.environ["SURETY_JAVA_OPTS"] = "-XX:ActiveProcessorCount=2"
    cluster.start_worker()
    for index in range(4):
        threading.Thread(target=append_events, args=(index,), daemon=True).start()
    if "--slow-syncs" in sys.argv:
        threading.Thread(target=slow_down_syncs, daemon=True).start()
    end_s = time.monotonic() + duration_s
    while time.monotonic() < end_s:
        inject_fault(faults.choice(cluster.nodes))
    stopped.set()
    time.sleep(10)
finally:
    for process in [each.process for each in cluster.nodes] + cluster.workers:
        process.kill()
        process.wait()
logs = "".join(each.log_file.read_text(errors="replace") for each in cluster.nodes)
comparisons = set(re.findall(r"COMPARED (.*)", logs))
differences = [each for each in comparisons if "], [" in each]
print(dict(counts), "snapshot copies:", logs.count("Copying snapshot"), "reopened:", logs.count("Reopening a replica"),
      "comparisons of three replicas:", sum(each.count("node-") == 3 for each in comparisons), "differences:", differences[:5])
sys.exit(1 if differences else 0)
