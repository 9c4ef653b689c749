"""Faults of nodes, disks, links and workers."""
import asyncio
import pathlib
import random
import shutil
import signal
import time

from recording.client import PROGRESS_TIMEOUT_S, wait_until
from recording.cluster import ZONE_COUNT, Cluster
from recording.proxies import CORRUPTING, HELD, HOLDING_LARGE_PACKETS, OPEN, RESET, WORKERS

# The default. A repeated name is drawn more often.
NODE_FAULTS = [
    *("kill", "kill", "terminate", "kill_two", "kill_all", "terminate_all", "reboot", "drain"),
    *("wipe", "old_disk", "corrupt_disk", "pause", "pause", "stutter", "pause_two"),
    *("isolate", "one_way", "one_link", "random_links", "reset", "delay", "corrupt_link", "large_packets"),
]
OPTIONAL_FAULTS = ["clock", "secret", "lose_zone", "lose_two_disks"]


class FaultInjector(Cluster):
    def __init__(self, options, directory, links):
        super().__init__(options, directory)
        self.links = links
        # A generator of its own makes the node faults independent of the timing of the requests.
        self.fault_random = random.Random(options.seed)

    async def pause_processes(self, children, duration_s, is_stutter):
        end_time = time.monotonic() + duration_s
        while time.monotonic() < end_time:
            for child in children:
                child.send_signal(signal.SIGSTOP)
            await asyncio.sleep(self.random.choice([0.05, 0.3, 0.9, 1.3]) if is_stutter else duration_s)
            for child in children:
                child.send_signal(signal.SIGCONT)
            await asyncio.sleep(self.random.choice([0.005, 0.05, 0.4]))

    async def set_links(self, pairs, value, duration_s):
        for source, target in pairs:
            self.links[source * 8 + target] = value
        await asyncio.sleep(duration_s)
        for source, target in pairs:
            self.links[source * 8 + target] = OPEN

    async def copy_disk(self, index, name):
        source, ignore = self.directory / f"data-{index}", shutil.ignore_patterns("reserve")
        await asyncio.to_thread(shutil.copytree, source, self.directory / name, ignore=ignore)

    def delete_witness(self, index):
        for path in pathlib.Path(self.witness_directory, str(index)).iterdir():
            shutil.rmtree(path) if path.is_dir() else path.unlink()

    async def damage_disk(self, index, fault):
        """The first old_disk of a node only takes the copy."""
        data_directory, copy_directory = self.directory / f"data-{index}", self.directory / f"copy-{index}"
        if fault == "corrupt_disk":
            paths = [path for path in data_directory.rglob("*") if path.suffix in (".wal", ".sst")]
            path = self.random.choice([path for path in paths if path.stat().st_size])
            content = path.read_bytes()
            with open(path, "r+b") as file:
                file.seek(position := self.random.randrange(max(1, len(content.rstrip(b"\0")))))
                file.write(bytes([content[position] ^ 8]))
        elif fault == "old_disk" and not copy_directory.exists():
            await self.copy_disk(index, copy_directory.name)
        else:
            await asyncio.to_thread(shutil.rmtree, data_directory)
            if fault == "old_disk":
                copy_directory.rename(data_directory)

    async def lose_machines(self, indexes, duration_s):
        """The other nodes must answer for every partition. One node returns with an empty disk, one with an old one."""

        async def is_serving():
            return (await self.send_request("GET", "/v1/providers", timeout_s=10))[0]["status"] == 200

        await self.require_ready()
        if not (self.directory / f"copy-{indexes[0]}").exists():
            await self.stop_nodes(indexes[:1], signal.SIGKILL)
            await self.damage_disk(indexes[0], "old_disk")
            self.restart_nodes(indexes[:1])
            await self.require_ready()
        await self.stop_nodes(indexes, signal.SIGKILL)
        if not await wait_until(is_serving):
            raise RuntimeError(f"a partition is unavailable {PROGRESS_TIMEOUT_S} s after the loss of nodes {indexes}")
        await asyncio.sleep(duration_s)
        for index, fault in zip(indexes, ("old_disk", "wipe")):
            await self.damage_disk(index, fault)
        self.restart_nodes(indexes)
        await self.require_ready()

    async def inject_node_fault(self, fault):
        index, *others = self.fault_random.sample(self.node_indexes, len(self.node_indexes))
        duration_s, start = self.fault_random.choice([0.3, 1.2, 2, 4, 7, 12]), time.time()
        outgoing, incoming = [(index, other) for other in others], [(other, index) for other in others]
        if fault in ("kill", "terminate", "kill_two", "kill_all", "terminate_all", "reboot"):
            indexes = (
                self.node_indexes if fault.endswith("_all") else [index, others[0]] if fault == "kill_two" else [index]
            )
            await self.stop_nodes(indexes, signal.SIGTERM if fault.startswith("terminate") else signal.SIGKILL)
            if fault == "reboot":
                self.delete_witness(index)
            await asyncio.sleep(duration_s if len(indexes) == 1 else 0.1)
            self.restart_nodes(indexes)
            await self.wait_until_ready(self.random.choice([3, 30]))
        elif fault in ("wipe", "old_disk", "corrupt_disk"):
            await self.require_ready()
            await self.stop_nodes([index], signal.SIGKILL)
            await self.damage_disk(index, fault)
            self.restart_nodes([index])
            await self.require_ready()
        elif fault == "lose_zone":
            await self.lose_machines(self.node_indexes[index % ZONE_COUNT :: ZONE_COUNT], duration_s)
        elif fault == "lose_two_disks":
            await self.lose_machines([index, others[0]], duration_s)
        elif fault in ("pause", "stutter", "pause_two"):
            await self.pause_processes(
                [self.nodes[each] for each in [index] + others[: fault == "pause_two"]], duration_s, fault == "stutter"
            )
        elif fault == "isolate":
            await self.set_links(outgoing + incoming, HELD, duration_s)
        elif fault == "one_way":
            await self.set_links(self.random.choice([outgoing, incoming]), HELD, duration_s)
        elif fault == "one_link":
            await self.set_links(
                [(index, others[0]), (others[0], index)][: self.random.choice([1, 2])], HELD, duration_s
            )
        elif fault == "random_links":
            for _ in range(4):
                await self.set_links(
                    [(a, b) for a in self.node_indexes for b in self.node_indexes if self.random.random() < 0.3],
                    HELD,
                    self.random.uniform(0.5, 2),
                )
        elif fault in ("corrupt_link", "large_packets"):
            await self.set_links(
                outgoing + incoming, CORRUPTING if fault == "corrupt_link" else HOLDING_LARGE_PACKETS, duration_s
            )
        elif fault == "reset":
            await self.set_links(outgoing + incoming, RESET, min(duration_s, 1.2))
        elif fault == "delay":
            await self.set_links(outgoing + incoming, self.random.choice([5, 15, 60]), duration_s)
        elif fault == "secret":
            self.rotate_secret()
        elif fault == "clock":
            self.set_clock_offset(self.random.choice([0, 5, -5, 7200, -7200]))
        elif fault == "drain" and len(others) > 2:
            await self.send_setting(f"/v1/cluster/members/node-{index}/drain")
            self.start_task(self.activate_member(index))
        self.write_entry("fault", t0=start, t1=time.time(), fault=fault, target=index)

    async def activate_member(self, index):
        await asyncio.sleep(self.random.uniform(2, 15))
        await self.send_setting(f"/v1/cluster/members/node-{index}/activate")

    async def inject_node_faults(self):
        while self.is_faulting and self.options.faults:
            await asyncio.sleep(self.random.uniform(0.5, 2 * self.options.gap))
            faults = [self.fault_random.choice(self.options.faults)]
            overlapping = [
                fault for fault in ("one_link", "stutter", "isolate", "delay", "reset") if fault in self.options.faults
            ]
            if (
                overlapping
                and self.fault_random.random() < 0.25
                and not (self.has_clock_offset and self.options.nodes == 3)
            ):
                faults.append(self.fault_random.choice(overlapping))
            await asyncio.gather(*map(self.inject_node_fault, faults))

    async def inject_worker_fault(self, fault):
        child = self.random.choice(self.workers)
        if fault == "kill":
            self.workers.remove(child)
            child.kill()
            self.start_worker(child.version)
        elif fault == "cut":
            index = self.random.choice(self.node_indexes)
            pairs = self.random.sample([(WORKERS, index), (index, WORKERS)], self.random.choice([1, 2]))
            await self.set_links(pairs, self.random.choice([HELD, HELD, RESET]), self.random.uniform(0.5, 7))
        else:
            await self.pause_processes([child], self.random.uniform(0.5, 5), fault == "stutter")
