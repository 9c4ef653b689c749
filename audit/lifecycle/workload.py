"""Runs the lifecycle workload: restores from the archive, trims, erasures, sent events, rollouts and an upgrade."""
import asyncio
import json
import os
import secrets
import shutil
import signal
import time

from lifecycle.clients import KEPT_STREAMS, POOL_STREAMS
from lifecycle.operations import Operator
from lifecycle.steps import PROVIDERS
from recording.client import PROGRESS_TIMEOUT_S, quote, wait_until
from recording.providers import create_configuration
from recording.s3_server import NODE_VARIABLES, S3Server

RETENTION_RULES = [
    {"prefix": "trimmed-", "retention_seconds": 5},
    {"prefix": "brief-", "retention_seconds": 3},
    {"prefix": "pool-", "retention_seconds": 1, "deduplication_seconds": 1},
]


class Workload(Operator):
    providers = PROVIDERS
    # Each runs once, in an order that the seed chooses.
    default_faults = ["restore", "restore", "kill", "kill_all", "wipe", "pause", "isolate"]
    ambiguous_share, rejected_share = 0.03, 0

    def prepare_files(self):
        super().prepare_files()
        self.tracing_options = ["--otlp-endpoint", f"http://127.0.0.1:{self.ports.collector}"]
        self.node_options = list(self.tracing_options)
        self.old_nodes = set(self.node_indexes if self.options.upgrade_from else [])
        self.configuration = create_configuration(PROVIDERS, self.ports.provider, "20m")
        self.write_configuration("providers.yaml", omits_repeatable=bool(self.old_nodes))
        self.write_configuration("old-providers.yaml", True, ("success", "lookup_retention"))
        self.s3_server, self.archive_url = None, str(self.directory / "archive")
        if self.options.seaweedfs:
            self.s3_server = S3Server(self.options.seaweedfs, self.directory / "s3", self.ports.s3)
            self.children.append(self.s3_server.process)
            self.s3_server.create_bucket()
            self.archive_url = self.s3_server.archive_url
            self.environment.update(NODE_VARIABLES)

    def write_configuration(self, file_name, omits_repeatable, omitted_keys=()):
        providers = {
            name: item for name, item in self.configuration.items() if name != "repeatable" or not omits_repeatable
        }
        document = json.loads(
            json.dumps({"providers": providers}),
            object_hook=lambda fields: {key: value for key, value in fields.items() if key not in omitted_keys},
        )
        (self.directory / file_name).write_text(json.dumps(document))

    def create_node_command(self, index):
        if index not in self.old_nodes:
            return super().create_node_command(index)
        options = [*self.list_common_node_options(index), "--config", self.directory / "old-providers.yaml"]
        return [self.options.upgrade_from / "bin/surety", "node", *options]

    async def require_status(self, path, description, predicate):
        async def is_satisfied():
            return predicate(await self.repeat_request("GET", path))

        if not await wait_until(is_satisfied):
            raise RuntimeError(f"{path}: expected {description}, actual {await self.repeat_request('GET', path)}")

    async def upgrade_nodes(self):
        for index in self.fault_random.sample(self.node_indexes, len(self.node_indexes)):
            await asyncio.sleep(2)
            await self.inject_node_fault(self.fault_random.choice(["kill", "pause", "isolate"]))
            await self.require_ready()
            start = time.time()
            await self.stop_nodes([index], signal.SIGTERM)
            self.old_nodes.remove(index)
            self.restart_nodes([index])
            await self.require_ready()
            self.write_entry("fault", t0=start, t1=time.time(), fault="upgrade", target=index)
        await self.require_status("/v1/cluster", "feature_version 4", lambda cluster: cluster["feature_version"] == 4)
        self.write_entry("upgraded", t0=time.time())
        headers = {"Content-Type": "application/yaml"}
        await self.send_setting("/v1/providers", {"providers": self.configuration}, "PUT", headers)
        await self.send_setting("/v1/cluster/replicas", {"replica_count": self.options.replicas}, "PUT")
        await self.roll_out_version("promote")
        await self.require_status(
            "/v1/cluster",
            f"{self.options.replicas} replicas and no warning",
            lambda cluster: not cluster["warnings"]
            and all(len(item["replicas"]) == self.options.replicas for item in cluster["partitions"]),
        )
        self.can_send_events = True

    def set_archive_available(self, is_available):
        """An S3 server hangs. A directory's uploads fail without its tmp/."""
        if self.s3_server:
            self.s3_server.process.send_signal(signal.SIGCONT if is_available else signal.SIGSTOP)
        else:
            paths = [self.directory / "archive/tmp", self.directory / "archive-tmp"]
            os.rename(*(reversed(paths) if is_available else paths))

    async def restore_cluster(self):
        """Loses every disk, and follows the procedure after a disaster.

        Every other time, the archive is unavailable first, so that the restore loses several seconds of appends.
        """
        if has_outage := self.restore_count % 2 == 0:
            self.set_archive_available(False)
            await asyncio.sleep(4)
        self.restore_count, self.is_restoring, start = self.restore_count + 1, True, time.time()
        await self.stop_nodes(self.node_indexes, signal.SIGKILL)
        stop_time = time.time()
        if has_outage:
            self.set_archive_available(True)
        for index in self.node_indexes:
            await self.damage_disk(index, "wipe")
            self.delete_witness(index)
            shutil.rmtree(self.directory / f"copy-{index}", ignore_errors=True)
        self.node_options = [*self.tracing_options, "--restore-from", self.archive_url]
        self.restart_nodes(self.node_indexes)
        await self.require_ready()
        archive = await self.repeat_request("GET", "/v1/archive")
        self.write_entry("restore", t0=start, stop_time=stop_time, t1=time.time(), archive=archive)
        await self.send_setting("/v1/recovery/confirm", {"declaration": "archive_complete"})
        await self.send_setting("/v1/recovery/confirm-deploys", {"processors": []})
        await asyncio.gather(*(self.send_setting(f"/v1/providers/{name}/resume") for name in PROVIDERS))
        await self.repeat_appends(archive["restore"])
        self.is_restoring = False
        self.write_entry("fault", t0=start, t1=time.time(), fault="restore")

    async def inject_listed_faults(self):
        for fault in self.fault_random.sample(self.options.faults, len(self.options.faults)):
            await asyncio.sleep(self.fault_random.uniform(1, 2) * self.options.gap)
            await (self.restore_cluster() if fault == "restore" else self.inject_node_fault(fault))
            await self.require_ready()

    async def inject_worker_faults(self):
        while self.is_loading and self.options.faults:
            await asyncio.sleep(self.random.uniform(3, 10))
            fault, start = self.random.choice(["kill", "kill", "pause", "stutter", "cut"]), time.time()
            await self.inject_worker_fault(fault)
            self.write_entry("worker_fault", t0=start, t1=time.time(), fault=fault)

    async def read_statuses(self):
        streams = [stream for stream in {*self.events, *POOL_STREAMS} if not stream.startswith("erased")]
        statuses = await asyncio.gather(*(self.repeat_request("GET", f"/v1/streams/{quote(name)}") for name in streams))
        return dict(zip(streams, statuses))

    async def is_settled(self):
        """Reads the statuses twice, since one stream can send to another in between."""
        first = await self.read_statuses()
        entry, timers = await self.list_items("/v1/timers?", "timers", 1000)
        second = await self.read_statuses()
        return (
            entry["status"] == 200
            and not timers
            and all(
                first[stream]["next_offset"] == status["next_offset"]
                and not status["open_obligation_count"]
                and not any(processor["behind"] for processor in status["processors"])
                for stream, status in second.items()
            )
        )

    async def repeat_releases(self):
        while True:
            await self.release_parked_streams()
            await asyncio.sleep(2)

    async def read_final_stream(self, stream):
        path, records = f"/v1/streams/{quote(stream)}", []
        while stream in KEPT_STREAMS:
            page = await self.repeat_request("GET", f"{path}/events?from={len(records)}&limit=5000")
            records += [[item["offset"], item["event"]["id"], item["event"]["type"]] for item in page["records"]]
            if page["next_offset"] >= page["end_offset"]:
                break
        state = await self.repeat_request("GET", f"{path}/processors/pool/state")
        return {
            "records": records,
            "head": state["state"].get("head"),
            "status": await self.repeat_request("GET", path),
        }

    async def wait_for_deletions(self):
        """Returns the erasures, once they and the trims are complete."""
        erasures = {}

        async def are_complete():
            for stream in self.erased_streams:
                if (
                    erasures.get(stream, {}).get("archive_state") != "removed"
                    or erasures[stream]["state"] != "complete"
                ):
                    erasures[stream] = await self.repeat_request("GET", f"/v1/streams/{stream}/erasure")
            return all(
                (item["state"], item["archive_state"]) == ("complete", "removed") for item in erasures.values()
            ) and all(
                stream in KEPT_STREAMS
                or status["first_offset"] == status["next_offset"]
                or status["trim_blocker"] == "operator_decision"
                for stream, status in (await self.read_statuses()).items()
            )

        await wait_until(are_complete)
        return erasures

    def find_markers(self, markers):
        """Returns the files of the stopped nodes and the objects of the archive that contain each marker."""

        def read_files(pattern):
            return ((str(path), path.read_bytes()) for path in self.directory.glob(pattern) if path.is_file())

        locations = {marker: {"node": [], "archive": []} for marker in markers}
        archive_objects = self.s3_server.read_objects() if self.s3_server else read_files("archive/**/*")
        for kind, files in (("node", read_files("data-*/**/*")), ("archive", archive_objects)):
            for name, content in files:
                content = content.rstrip(b"\0")
                for marker in markers:
                    locations[marker][kind] += [name] * (marker.encode() in content)
        return locations

    async def run_load(self):
        await self.build_version(1, 1, "rebuild")
        await self.start_cluster()
        drivers = [self.start_task(self.generate_requests(self.produce_events, self.options.rate))]
        if self.options.upgrade_from:
            await self.upgrade_nodes()
        self.start_sdk_clients()
        await self.send_setting("/v1/archive", {"url": self.archive_url, "retention_seconds": 5}, "PUT")
        await self.require_status("/v1/archive", "the state active", lambda archive: archive["state"] == "active")
        for rule in RETENTION_RULES:
            await self.send_setting("/v1/retention", rule, "PUT")
        # This name stays, and so shows that the search for erased names can find one.
        control_marker = secrets.token_hex(8)
        control_stream = f"brief-{control_marker}"
        await self.append_events(control_stream, [self.create_event(control_stream)])
        deploys = self.start_task(self.run_deploys())
        drivers += [deploys, *(self.start_task(self.erase_pairs(is_forced)) for is_forced in (False, True))]
        for coroutine in (
            self.generate_requests(self.read_records, 10),
            self.generate_requests(self.probe_erased_stream, 5),
            self.inject_worker_faults(),
        ):
            drivers.append(self.start_task(coroutine))
        for language, stream in zip(self.options.sdks, KEPT_STREAMS):
            self.start_task(self.follow_tail(language, stream))
        feeds = [self.start_task(self.follow_feed(prefix)) for prefix in ("kept-", "trimmed-")]
        await self.inject_listed_faults()
        while not self.deploy_cycle_count and not deploys.done():
            await asyncio.sleep(0.5)
        self.is_loading = False
        await deploys
        releases = self.start_task(self.repeat_releases())
        await asyncio.wait([*drivers, *self.request_tasks])
        final = {
            "is_ready": await self.wait_until_ready(PROGRESS_TIMEOUT_S),
            "is_settled": await wait_until(self.is_settled),
        }
        releases.cancel()
        self.is_following = False
        await asyncio.wait(feeds, timeout=PROGRESS_TIMEOUT_S)
        return {**final, **await self.read_final_state(control_marker)}

    async def read_final_state(self, control_marker):
        async def are_tails_complete():
            ends = {
                language: len(final["streams"][stream]["records"])
                for language, stream in zip(self.options.sdks, KEPT_STREAMS)
            }
            return all(
                len(self.open_tails.get(language, {}).get("records", [])) >= end for language, end in ends.items()
            )

        final = {"t0": time.time(), "erasures": await self.wait_for_deletions(), "retention": RETENTION_RULES}
        streams = list(await self.read_statuses())
        final["streams"] = dict(zip(streams, await asyncio.gather(*map(self.read_final_stream, streams))))
        await wait_until(are_tails_complete)
        for entry in self.open_tails.values():
            self.write_entry("tail", **entry, t1=time.time(), status=200)
        final["cluster"] = await self.repeat_request("GET", "/v1/cluster")
        await self.stop_nodes(self.node_indexes, signal.SIGTERM)
        markers = {control_marker, *(stream.split("-")[1] for stream in self.erased_streams)}
        return {
            **final,
            "markers": self.find_markers(markers),
            "control_marker": control_marker,
            "faults": self.options.faults,
        }
