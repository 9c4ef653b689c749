"""The lifecycle workload's operator, who erases streams, rolls out versions, and reruns and rebuilds."""
import asyncio
import datetime
import itertools
import secrets
import signal
import time

from lifecycle.clients import RETRYABLE, Clients
from recording.client import PROGRESS_TIMEOUT_S, quote, wait_until


class Operator(Clients):
    def __init__(self, options, directory, links):
        super().__init__(options, directory, links)
        self.version = self.last_version = self.state_version = 1
        self.erased_streams, self.deploy_cycle_count = [], 0
        self.restore_count, self.is_restoring = 0, False

    async def send_change(self, kind, method, path, body=b"", **fields):
        """Repeats a change until it is answered, also while a restore awaits its confirmation."""
        deadline = time.monotonic() + 2 * PROGRESS_TIMEOUT_S
        while True:
            entry, reply = await self.send_change_with_deadline(method, path, body)
            is_unconfirmed = "recovery confirm" in (entry.get("detail") or "")
            self.write_entry(kind, **entry, **fields, path=path, is_unconfirmed=is_unconfirmed)
            if entry["status"] not in RETRYABLE and not is_unconfirmed or time.monotonic() > deadline:
                return entry["status"], reply
            await asyncio.sleep(0.3)

    async def erase_stream(self, stream, is_forced):
        path = f"/v1/streams/{stream}?force={str(is_forced).lower()}"
        status, _ = await self.send_change("erasure", "DELETE", path, stream=stream, is_forced=is_forced)
        if status == 200:
            self.erased_streams.append(stream)
        return status == 200

    async def erase_pairs(self, is_forced):
        """Erases a target while its sender sends, and then the sender. Both names have a random marker."""
        while self.is_loading:
            marker = secrets.token_hex(8)
            sender, target = f"erased-{marker}-sender", f"erased-{marker}-target"
            for event_count in itertools.count(1):
                await self.append_events(sender, [self.create_event(sender, target)])
                if target in self.erased_streams:
                    break
                await asyncio.sleep(self.random.uniform(0, 0.5 if is_forced else 2))
                if event_count > 8:
                    await self.require_erasure(target, is_forced)
                elif event_count > 2:
                    await self.erase_stream(target, is_forced)
            await self.require_erasure(sender, False)
            await self.append_events(sender, self.events[sender][:1])

    async def require_erasure(self, stream, is_forced):
        if not await wait_until(lambda: self.erase_stream(stream, is_forced), 2 * PROGRESS_TIMEOUT_S):
            raise RuntimeError(f"{stream} cannot be erased within {2 * PROGRESS_TIMEOUT_S} s")

    async def probe_erased_stream(self):
        if self.erased_streams:
            stream = self.random.choice(self.erased_streams)
            path = self.random.choice(["", "/events", "/processors/pool/state", "/obligations?state=all", "/timers"])
            entry, _ = await self.send_request("GET", f"/v1/streams/{stream}{path}")
            self.write_entry("erased_read", **entry, stream=stream, path=path)

    async def create_version(self, change):
        self.last_version += 1
        await self.build_version(self.last_version, self.state_version, change)
        return self.last_version

    async def wait_for_workers(self, version):
        async def has_worker():
            cluster = await self.repeat_request("GET", "/v1/cluster")
            return any(item["version"] == version for worker in cluster["workers"] for item in worker["processors"])

        if not await wait_until(has_worker):
            raise RuntimeError(f"version {version} has no worker after {PROGRESS_TIMEOUT_S} s")

    def stop_other_workers(self):
        for child in [child for child in self.workers if child.version != self.version]:
            self.workers.remove(child)
            child.send_signal(self.random.choice([signal.SIGTERM, signal.SIGKILL]))

    async def deploy_version(self, change):
        self.version = await self.create_version(change)
        self.start_worker(self.version)
        self.start_worker(self.version)
        if self.random.random() < 0.5:
            await self.wait_for_workers(self.version)
        self.stop_other_workers()
        await self.wait_for_workers(self.version)

    async def roll_out_version(self, action):
        version = await self.create_version("rebuild")
        for percent in (0, 30, 70):
            body = {"version": version, "percent": percent}
            await self.send_change("rollout", "POST", "/v1/processors/pool/rollout", body, **body)
            if percent == 0:
                self.start_worker(version)
                await self.wait_for_workers(version)
            await asyncio.sleep(1 if percent == 0 else 2.5)
        await self.send_change("rollout", "POST", f"/v1/processors/pool/{action}", version=version, action=action)
        await asyncio.sleep(2)
        if action == "promote":
            self.version = version
        self.stop_other_workers()

    async def rerun_events(self):
        """Waits for the obligation of each accepted deferred event, since the next deploy would end the rerun."""
        until, restore_count, was_restoring = time.time() - 1, self.restore_count, self.is_restoring
        since_text, until_text = (
            quote(datetime.datetime.fromtimestamp(seconds, datetime.timezone.utc).isoformat())
            for seconds in (until - 12, until)
        )
        # Every step has an output, and none includes the work of a deferred event.
        path = f"/v1/processors/pool/rerun?since={since_text}&until={until_text}&"
        path += "override=earlier_output,later_output&"
        deferred_ids = dict(self.deferred_ids)
        entry, items = await self.list_items(path, "items", 1000, "POST", {"comment": "audit"})
        accepted = [(item["stream"], item["offset"]) for item in items if not item["refusal"]]
        accepted_ids = [
            deferred_ids[key]["id"]
            for key in accepted
            if key in deferred_ids and deferred_ids[key]["after_ms"] < entry["t0"] * 1000
        ]

        async def is_finished():
            if was_restoring or self.restore_count != restore_count:
                return True
            log = (self.directory / "provider.jsonl").read_text()
            return all(f'"id": "{event_id}"' in log for event_id in accepted_ids)

        await wait_until(is_finished)
        is_interrupted = was_restoring or self.restore_count != restore_count
        self.write_entry("rerun", **entry, items=items, accepted_ids=[] if is_interrupted else accepted_ids)

    async def list_failures(self):
        entry, failures = await self.list_items("/v1/failures?", "failures", 1000)
        self.write_entry("failures", **entry, items=failures)
        return failures

    async def run_deploys(self):
        """A rebuild parks the trimmed streams, and the migration that follows it releases them."""
        while self.is_loading:
            await self.roll_out_version("promote")
            await self.rerun_events()
            await self.roll_out_version("abort")
            await self.rerun_events()
            self.state_version += 1
            await self.deploy_version("rebuild")
            await asyncio.sleep(3)
            await self.list_failures()
            await self.deploy_version("migrate")
            await asyncio.sleep(2)
            self.deploy_cycle_count += 1

    async def release_parked_streams(self):
        reasons = {
            failure["reason"] for failure in await self.list_failures() if failure["processor_version"] == self.version
        }
        if reasons & {"unfinished_rebuild", "history_trimmed"}:
            await self.deploy_version("rebuild" if "unfinished_rebuild" in reasons else "migrate")
