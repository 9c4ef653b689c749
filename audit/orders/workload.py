"""Runs the orders workload: many processors that deduplicate and compensate, under operators' procedures."""
import asyncio
import collections
import json
import pathlib
import secrets
import shutil
import signal
import time

from recording.client import PROGRESS_TIMEOUT_S, wait_until
from recording.faults import FaultInjector
from recording.providers import PROVIDERS, create_configuration
from recording.record import SETTLED

STEP_PROVIDERS = ["keyed", "abortable", "caching", "deadline", "keyless", "keyless_abort"]


class Workload(FaultInjector):
    providers = {
        **{name: PROVIDERS[name] for name in STEP_PROVIDERS},
        "repeatable": {"contract": {"repeatable": True, "request_lifetime": "3s"}},
    }
    default_faults = ["kill", "terminate", "kill_all", "wipe", "pause", "isolate", "one_link", "reset"]
    ambiguous_share, rejected_share = 0.04, 0

    def prepare_files(self):
        super().prepare_files()
        self.streams = [f"project-{index}" for index in range(self.options.streams)]
        self.processor_ids = [f"shop-{index}" for index in range(self.options.processors)]
        self.events, self.order_count = collections.defaultdict(list), 0
        self.configuration = create_configuration(self.providers, self.ports.provider, "20m")
        del self.configuration["repeatable"]["contract"]["lookup_retention"]
        for name in STEP_PROVIDERS:
            self.configuration[name]["token"] = f"file:{self.directory}/secret"
        (self.directory / "providers.yaml").write_text(json.dumps({"providers": self.configuration}))
        template = pathlib.Path(__file__).with_name("Shop.java.in").read_text()
        template = template.replace("@PROVIDERS@", json.dumps(STEP_PROVIDERS)[1:-1])
        template = template.replace("@PROVIDER_COUNT@", str(len(STEP_PROVIDERS)))
        sources = {f"Shop{index}": template.replace("@INDEX@", str(index)) for index in range(self.options.processors)}
        self.class_directory = self.compile_classes(1, sources)

    def create_worker_command(self, version):
        return [self.launcher, "worker", "--processors", self.class_directory]

    async def append_events(self, stream, events):
        while True:
            entry, reply = await self.send_request("POST", f"/v1/streams/{stream}/events", events)
            event_ids = [event["id"] for event in events]
            self.write_entry("append", **entry, stream=stream, event_ids=event_ids, offsets=reply.get("offsets"))
            if entry["status"] not in (0, 429, 503):
                return
            await asyncio.sleep(0.5)

    async def place_order(self):
        """One event in five repeats an order of its stream under a new event id."""
        stream = self.random.choice(self.streams)
        self.order_count += 1
        data = {"order": f"order{self.order_count}"}
        if self.events[stream] and self.random.random() < 0.2:
            data = self.random.choice(self.events[stream][-3:])["data"]
        event = {"id": f"event-{self.order_count}", "type": "order.placed", "data": data}
        self.events[stream].append(event)
        await self.append_events(stream, [event])

    async def read_outcomes(self):
        stream = self.random.choice(self.streams)
        entry, reply = await self.send_request("GET", f"/v1/streams/{stream}/events?from=-100&limit=100")
        events = [record["event"] for record in reply.get("records", [])]
        outcomes = {
            event["data"]["idempotency_key"]: event["data"].get("reason") or event["data"]["outcome"]
            for event in events
            if event["type"] == SETTLED
        }
        self.write_entry("read", **entry, stream=stream, outcomes=outcomes)

    async def send_decision(self, action, obligation_id, body=None):
        path = f"/v1/obligations/{obligation_id}/{action}"
        entry, _ = await self.send_change_with_deadline("POST", path, body or {})
        self.write_entry(action, **entry, obligation_id=obligation_id, body=body)

    async def list_doubts(self):
        items = (await self.list_items("/v1/obligations?state=in_doubt&", "obligations", 1000))[1]
        return [item for item in items if not item["blocked_by"]]

    async def start_outage(self, provider, outage, duration_s):
        await self.send_request("GET", f"/control/outage/{provider}/{outage}/{duration_s}", port=self.ports.provider)
        self.write_entry("outage", t0=time.time(), provider=provider, outage=outage, duration_s=duration_s)

    async def run_rerun(self):
        """Follows the manual's undo for one processor."""
        path, since = f"/v1/processors/{self.random.choice(self.processor_ids)}", time.time() - 15
        query = "since=" + time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(since))
        await asyncio.gather(*(self.send_setting(f"/v1/providers/{name}/pause") for name in STEP_PROVIDERS))
        await asyncio.sleep(2)
        await self.send_setting(f"{path}/pause")
        for action in ("cancel", "rerun"):
            for _ in range(20):
                entry, items = await self.list_items(f"{path}/{action}?{query}&", "items", 200, "POST", {})
                self.write_entry(f"bulk_{action}", **entry, items=items)
                if entry["status"] not in (0, 429, 503):
                    break
                await asyncio.sleep(1)
        await self.send_setting(f"{path}/resume")
        await asyncio.gather(*(self.send_setting(f"/v1/providers/{name}/resume") for name in STEP_PROVIDERS))

    async def run_resubmit(self):
        """Resubmits declined refunds, twice at once. The processor does not compensate for those."""
        await asyncio.gather(*map(self.resubmit_refunds, self.streams))

    async def resubmit_refunds(self, stream):
        _, reply = await self.send_request("GET", f"/v1/streams/{stream}/events?from=-500&limit=500")
        for record in reply.get("records", []):
            data = record["event"].get("data")
            if (
                record["event"]["type"] == SETTLED
                and data["tag"].endswith("/refund")
                and data.get("reason") == "declined"
            ):
                await asyncio.gather(*(self.send_decision("resubmit", data["obligation_id"]) for _ in range(2)))

    async def run_repin(self):
        """Moves a provider to another reference of the same account's secret while it has doubts."""
        name, secret_file = self.random.choice(STEP_PROVIDERS), self.directory / f"secret-{secrets.token_hex(4)}"
        secret_file.write_text(secrets.token_hex(8))
        await self.start_outage(name, self.random.choice(["apply_drop", "drop", "late_drop"]), 3)
        await asyncio.sleep(1.5)
        self.configuration[name]["token"] = f"file:{secret_file}"
        headers = {"Content-Type": "application/yaml"}
        await self.send_setting("/v1/providers", {"providers": self.configuration}, "PUT", headers)
        doubts = [item for item in await self.list_doubts() if item["provider"] == name]
        await asyncio.gather(*(self.send_decision("repin", item["obligation_id"]) for item in doubts))

    async def run_resolve(self):
        """Resolves the doubts whose effects the provider has as fulfilled."""
        await self.start_outage(self.random.choice(["repeatable", *self.providers]), "late_drop", 3)
        await asyncio.sleep(2)
        for item in (await self.list_doubts())[:30]:
            path = f"/control/state/{item['idempotency_key']}"
            if (await self.send_request("GET", path, port=self.ports.provider))[1].get("state") == "applied":
                await self.send_decision("resolve", item["obligation_id"], {"outcome": "fulfilled"})

    async def run_unproven(self):
        """One provider answers with a 2xx that proves nothing."""
        await self.start_outage(self.random.choice(STEP_PROVIDERS), "garbage", 2)

    async def run_restore(self):
        """Loses every disk. Every second restore loses them again before it is confirmed."""
        start, self.is_faulting = time.time(), False
        await self.fault_task
        for _ in range(self.random.choice([1, 2])):
            await self.stop_nodes(self.node_indexes, signal.SIGKILL)
            for index in self.node_indexes:
                await self.damage_disk(index, "wipe")
                self.delete_witness(index)
                shutil.rmtree(self.directory / f"copy-{index}", ignore_errors=True)
            self.node_options = ["--restore-from", self.directory / "archive"]
            self.restart_nodes(self.node_indexes)
            self.write_entry("restore", t0=start, t1=time.time())
            await self.require_ready()
        await self.send_setting("/v1/recovery/confirm", {"declaration": "archive_complete"})
        await self.send_setting("/v1/recovery/confirm-deploys", {"processors": []})
        await asyncio.gather(*(self.send_setting(f"/v1/providers/{name}/resume") for name in self.providers))
        await asyncio.gather(*(self.append_events(stream, list(events)) for stream, events in self.events.items()))
        self.start_faults()

    def start_faults(self):
        self.is_faulting = True
        self.fault_task = self.start_task(self.inject_node_faults())

    async def inject_worker_faults(self):
        while self.is_loading and self.options.faults:
            await asyncio.sleep(self.random.uniform(3, 10))
            await self.inject_worker_fault(self.random.choice(["kill", "pause", "stutter", "cut"]))

    async def is_settled(self):
        async def read_statuses():
            return await asyncio.gather(*(self.repeat_request("GET", f"/v1/streams/{name}") for name in self.streams))

        first, second = await read_statuses(), await read_statuses()
        return all(
            before["next_offset"] == status["next_offset"]
            and not status["open_obligation_count"]
            and not any(processor["behind"] for processor in status["processors"])
            for before, status in zip(first, second)
        )

    async def read_final_stream(self, stream):
        path, events = f"/v1/streams/{stream}", []
        while page := (await self.repeat_request("GET", f"{path}/events?from={len(events)}&limit=5000"))["records"]:
            events += [record["event"] for record in page]
        heads = {
            name: (await self.repeat_request("GET", f"{path}/processors/{name}/state"))["state"].get("head")
            for name in self.processor_ids
        }
        return {"events": events, "heads": heads}

    async def run_load(self):
        async def is_archive_active():
            return (await self.repeat_request("GET", "/v1/archive"))["state"] == "active"

        await self.start_cluster()
        if "restore" in self.options.procedures:
            await self.send_setting("/v1/archive", {"url": str(self.directory / "archive")}, "PUT")
            if not await wait_until(is_archive_active):
                raise RuntimeError(f"the archive is not active after {PROGRESS_TIMEOUT_S} s")
        self.start_faults()
        drivers = [
            self.start_task(self.generate_requests(self.place_order, self.options.rate)),
            self.start_task(self.generate_requests(self.read_outcomes, 20)),
            self.start_task(self.inject_worker_faults()),
        ]
        deadline = time.monotonic() + self.options.duration
        while time.monotonic() < deadline:
            await asyncio.sleep(1)
            for name in self.fault_random.sample(self.options.procedures, len(self.options.procedures)):
                await asyncio.sleep(self.random.uniform(1, 3))
                await getattr(self, f"run_{name}")()
        self.is_loading = self.is_faulting = False
        await asyncio.wait([self.fault_task, *drivers])
        await asyncio.wait([self.fault_task, *self.request_tasks])
        return {
            "is_ready": await self.wait_until_ready(PROGRESS_TIMEOUT_S),
            "is_settled": await wait_until(self.is_settled),
            "streams": dict(zip(self.streams, await asyncio.gather(*map(self.read_final_stream, self.streams)))),
            "cluster": await self.repeat_request("GET", "/v1/cluster"),
        }
