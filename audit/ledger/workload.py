"""Runs the ledger workload: every kind of append, read and operator's decision, on streams that keep their history."""
import asyncio
import json
import pathlib
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from ledger.history import STATE_VERSIONS
from ledger.operations import Operator
from recording.client import PROGRESS_TIMEOUT_S, quote
from recording.faults import NODE_FAULTS
from recording.providers import PROVIDERS, create_configuration


class Workload(Operator):
    providers = PROVIDERS
    default_faults = NODE_FAULTS
    ambiguous_share, rejected_share = 0.06, 0.002
    version = 1

    def prepare_files(self):
        super().prepare_files()
        doubt_timeout = "20m" if self.options.restore else "30s"
        self.configuration = create_configuration(PROVIDERS, self.ports.provider, doubt_timeout)
        for name in ("keyless", "abortable", "deadline", "caching") if "secret" in self.options.faults else ():
            self.configuration[name]["token"] = f"file:{self.directory}/secret"
        (self.directory / "providers.yaml").write_text(json.dumps({"providers": self.configuration}))
        with ThreadPoolExecutor() as pool:
            self.class_directories = dict(zip(STATE_VERSIONS, pool.map(self.compile_version, STATE_VERSIONS)))

    def compile_version(self, version):
        ledger, observer = (
            pathlib.Path(__file__).with_name(f"{name}.java.in").read_text() for name in ("Ledger", "Observer")
        )
        templates = {"Ledger": ledger, "Observer": observer.replace("@ID@", "observer").replace("@START@", "EARLIEST")}
        if version > 1:
            templates["Latest"] = observer.replace("@ID@", "latest").replace("@START@", "LATEST")
        sources = {
            name: template.replace("@EXTRA_TYPE@", "" if version % 2 else ', "extra"')
            .replace("@CLASS@", name)
            .replace("@VERSION@", str(version))
            .replace("@STATE_VERSION@", str(STATE_VERSIONS[version]))
            for name, template in templates.items()
        }
        return self.compile_classes(version, sources)

    def create_worker_command(self, version):
        return [self.launcher, "worker", "--processors", self.class_directories[version]]

    async def deploy_version(self, version, is_graceful):
        previous, self.workers, self.version = self.workers, [], version
        if is_graceful:
            self.start_worker(version), self.start_worker(version)
            await asyncio.sleep(self.random.uniform(1, 4))
        for child in previous:
            child.send_signal(signal.SIGTERM if is_graceful else signal.SIGKILL)
        if not is_graceful:
            self.start_worker(version), self.start_worker(version)

    async def inject_worker_faults(self):
        while self.is_loading and self.options.faults:
            await asyncio.sleep(self.random.uniform(2, 8))
            fault, start = self.random.choice(["kill", "pause", "stutter", "cut", "deploy", "deploy"]), time.time()
            if fault == "deploy":
                await self.deploy_version(self.random.choice(list(STATE_VERSIONS)), self.random.random() < 0.5)
            else:
                await self.inject_worker_fault(fault)
            self.write_entry("worker_fault", t0=start, t1=time.time(), fault=fault, version=self.version)

    async def read_final_stream(self, stream):
        records = []
        while True:
            page = await self.repeat_request(
                "GET", f"/v1/streams/{quote(stream)}/events?from={len(records)}&limit=5000"
            )
            records += page["records"]
            if page["next_offset"] >= page["end_offset"]:
                break
        states = {}
        for processor in ("ledger", "observer", "latest"):
            states[processor] = self.summarize_state(
                await self.repeat_request("GET", f"/v1/streams/{quote(stream)}/processors/{processor}/state")
            )
        _, obligations = await self.list_items(
            f"/v1/streams/{quote(stream)}/obligations?state=all&", "obligations", 1000
        )
        return {
            "records": records,
            "states": states,
            "obligations": obligations,
            "status": await self.repeat_request("GET", f"/v1/streams/{quote(stream)}"),
        }

    async def wait_until_settled(self, timeout_s):
        deadline, previous, stable_since = time.monotonic() + timeout_s, None, time.monotonic()
        while time.monotonic() < deadline:
            await self.release_parked_events()
            if self.options.restore and time.monotonic() > deadline - timeout_s + 20:
                for item in (await self.list_items("/v1/obligations?state=in_doubt&", "obligations", 1000))[1]:
                    if not item["blocked_by"]:
                        self.start_task(self.resolve_truthfully(item))
            await self.resolve_rejected_doubts()
            entry, items = await self.list_items("/v1/streams?", "streams", 1000)
            current = (sum(item["next_offset"] for item in items), sum(item["open_obligation_count"] for item in items))
            if entry["status"] != 200 or current != previous or current[1]:
                previous, stable_since = current, time.monotonic()
            elif time.monotonic() > stable_since + 8:
                return True
            await asyncio.sleep(1)
        return False

    async def run_phase(self, duration_s, finish=None):
        """finish runs while the clients still send, and after the node faults have ended."""
        self.is_loading = self.is_faulting = True
        faults = self.start_task(self.inject_node_faults())
        drivers = [
            self.start_task(coroutine)
            for coroutine in [
                self.generate_requests(self.append_events, self.options.rate),
                self.generate_requests(self.read_anything, 80),
                self.generate_requests(self.act_as_operator, 6),
                self.change_providers(),
                self.run_bulk_actions(),
                self.inject_worker_faults(),
            ]
        ]
        await asyncio.sleep(duration_s)
        self.is_faulting = False
        if finish:
            await faults
            await finish()
        self.is_loading = False
        await asyncio.wait([faults, *drivers], timeout=2 * PROGRESS_TIMEOUT_S)

    async def run_backup_and_restore(self):
        async def take_backup():
            await self.require_ready()
            self.is_after_backup = True
            await asyncio.sleep(8)
            self.write_entry("backup", t0=time.time())
            for indexes in self.random.choice([[self.node_indexes], [[index] for index in self.node_indexes]]):
                await self.stop_nodes(indexes, signal.SIGKILL)
                for index in indexes:
                    await self.copy_disk(index, f"copy-backup-{index}")
                self.restart_nodes(indexes)
                await self.require_ready()
            self.write_entry("backup_end", t0=time.time())

        await self.run_phase(self.options.duration / 3, take_backup)
        await self.run_phase(self.options.duration / 3)
        deadline = time.monotonic() + 60
        while len(self.tasks) > 1 and time.monotonic() < deadline:
            await asyncio.sleep(0.1)
        await self.stop_nodes(self.node_indexes, signal.SIGKILL)
        for index in self.node_indexes:
            shutil.rmtree(self.directory / f"data-{index}")
            shutil.rmtree(self.directory / f"copy-{index}", ignore_errors=True)
            (self.directory / f"copy-backup-{index}").rename(self.directory / f"data-{index}")
        self.write_entry("restore", t0=time.time())
        self.lengths.clear(), self.sent_events.clear(), self.obligation_ids.clear()
        self.restart_nodes(self.node_indexes)
        await self.require_ready()
        providers = (await self.repeat_request("GET", "/v1/providers"))["providers"]
        self.write_entry("restored", t0=time.time(), are_paused=all(provider["paused"] for provider in providers))
        for path in [
            *(f"providers/{name}" for name in PROVIDERS),
            "providers/limited/accounts/one",
            "processors/ledger",
        ]:
            await self.send_setting(f"/v1/{path}/resume")
        self.is_after_backup = False

    async def run_load(self):
        await self.start_cluster()
        if self.options.restore:
            await self.run_backup_and_restore()
        followers = [
            self.start_task(self.follow_tail(f"tail-{index}", self.streams[stream_index]))
            for index, stream_index in enumerate([0, 1, 3, 4, 5, 20])
        ]
        followers += [
            self.start_task(self.follow_feed(*arguments))
            for arguments in [
                ("all", {}, [7, 50, 500]),
                ("expired", {"outcome": "expired"}, [3, 100]),
                ("prefix", {"prefix": "project 1", "provider": "keyless"}, [1, 10]),
            ]
        ]
        await self.run_phase(self.options.duration / (3 if self.options.restore else 1))
        self.write_entry("healed", t0=time.time())
        await self.deploy_version(self.random.choice([2, 4]), True)
        is_ready = await self.wait_until_ready(PROGRESS_TIMEOUT_S)
        await self.send_setting(
            "/v1/providers/limited/limits",
            {name: {"rate": "400/s", "concurrency": 100} for name in ("limit", "account_limit", "target_limit")},
        )
        is_settled = await self.wait_until_settled(PROGRESS_TIMEOUT_S)
        self.is_following = False
        final = {
            "is_ready": is_ready,
            "is_settled": is_settled,
            "t0": time.time(),
            "version": self.version,
            "streams": {},
            "configuration": PROVIDERS,
        }
        for start in range(0, len(self.streams), 8):
            names = self.streams[start : start + 8]
            final["streams"].update(zip(names, await asyncio.gather(*map(self.read_final_stream, names))))
        final["providers"] = await self.repeat_request("GET", "/v1/providers")
        final["cluster"] = await self.repeat_request("GET", "/v1/cluster")
        final["unknown"] = [
            item["obligation_id"]
            for item in (await self.list_items("/v1/obligations?state=outcome_unknown&", "obligations", 100))[1]
        ]
        for _ in range(8):
            await self.query_feed(self.random.choice(final["streams"][self.streams[0]]["records"])["committed_at"])
        await asyncio.wait(followers, timeout=PROGRESS_TIMEOUT_S)
        return final
