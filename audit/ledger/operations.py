"""The ledger workload's operator, who decides obligations and parked events, and changes settings."""
import asyncio
import secrets
import time

from ledger.clients import Clients
from recording.client import quote
from recording.providers import PROVIDERS


class Operator(Clients):
    def __init__(self, options, directory, links):
        super().__init__(options, directory, links)
        self.resolving_keys, self.is_after_backup = set(), False

    async def send_decision(self, action, obligation_id, body=None, **fields):
        comment = secrets.token_hex(6)
        entry, reply = await self.send_request(
            "POST", f"/v1/obligations/{obligation_id}/{action}", {**(body or {}), "comment": comment}, timeout_s=25
        )
        self.write_entry(
            "decision",
            **entry,
            action=action,
            obligation_id=obligation_id,
            comment=comment,
            body=body,
            item=self.summarize_obligation(reply),
            **fields,
        )
        return entry["status"]

    async def resolve_truthfully(self, item):
        """Bars the key at the provider first, so that the operator's finding is true."""
        key = item["idempotency_key"]
        if key in self.resolving_keys:
            return
        self.resolving_keys.add(key)
        state = (await self.send_request("GET", f"/control/bar/{key}", port=self.ports.provider, timeout_s=30))[1][
            "state"
        ]
        status = 409
        if state != "pending":
            body = (
                {"outcome": "fulfilled", "result": {"key": key}}
                if state == "applied"
                else self.random.choice([{"outcome": "expired"}, {"outcome": "failed", "reason": "declined"}])
            )
            is_ambiguous = False
            for _ in range(40):
                status = await self.send_decision("resolve", item["obligation_id"], body)
                is_ambiguous |= status in (0, 503)
                if status == 200 or status == 409 and not is_ambiguous:
                    break
                await asyncio.sleep(0.5)
                if (await self.send_request("GET", f"/v1/obligations/{item['obligation_id']}"))[1].get(
                    "state"
                ) == "settled":
                    return
        if status != 200:
            await self.send_request("GET", f"/control/unbar/{key}", port=self.ports.provider, timeout_s=30)
            self.resolving_keys.discard(key)

    async def act_as_operator(self):
        kind = self.random.random()
        if self.is_after_backup:
            return  # A restore forgets decisions, which is documented to repeat effects.
        if kind < 0.3 and self.obligation_ids:
            await self.send_decision("cancel", self.random.choice(self.obligation_ids[-30:]))
        elif kind < 0.55 and self.obligation_ids:
            obligation_id = self.random.choice(self.obligation_ids[-400:])
            await asyncio.gather(
                *(self.send_decision("resubmit", obligation_id) for _ in range(self.random.choice([1, 2])))
            )
        elif kind < 0.9:
            state = self.random.choice(["in_doubt", "in_doubt", "outcome_unknown"])
            _, reply = await self.send_request("GET", f"/v1/obligations?state={state}&limit=50")
            if reply.get("obligations"):
                item = self.random.choice(reply["obligations"])
                if self.random.random() < 0.3:
                    await self.send_decision("cancel" if state == "in_doubt" else "resubmit", item["obligation_id"])
                else:
                    await self.resolve_truthfully(item)
        else:
            await self.release_parked_events()

    async def release_parked_events(self):
        _, reply = await self.send_request("GET", "/v1/failures")
        for failure in reply.get("failures", []):
            if failure["parked"]:
                action, comment = self.random.choice(["retry", "skip"]), secrets.token_hex(6)
                if failure["reason"] == "higher_state_version":
                    action = "retry"  # A skip is refused.
                entry, _ = await self.send_request(
                    "POST",
                    f"/v1/streams/{quote(failure['stream'])}/processors/{failure['processor']}/{action}",
                    {"event_offset": failure["event_offset"], "failure_id": failure["failure_id"], "comment": comment},
                    timeout_s=25,
                )
                self.write_entry("release", **entry, action=action, comment=comment, failure=failure)

    async def resolve_rejected_doubts(self):
        """With keys alone, a rejection after an unanswered send waits 24 h for an operator. The checker verifies each."""
        for item in (await self.list_items("/v1/obligations?state=in_doubt&", "obligations", 1000))[1]:
            if item["provider"] == "keyed" and item["withdrawn"] == "invalid" and not item["blocked_by"]:
                body = {"outcome": "failed", "reason": "outcome_unknown"}
                await self.send_decision("resolve", item["obligation_id"], body, is_rejected_doubt=True)

    async def change_providers(self):
        while self.is_loading:
            await asyncio.sleep(self.random.uniform(0.5, 3))
            name, kind = self.random.choice(list(PROVIDERS)), self.random.random()
            if kind < 0.35:
                path = f"/v1/providers/{name}" if kind < 0.27 else "/v1/providers/limited/accounts/one"
                await self.send_setting(f"{path}/pause")
                await asyncio.sleep(self.random.uniform(1, 5))
                await self.send_setting(f"{path}/resume")
            elif kind < 0.5:
                await self.send_setting(
                    "/v1/providers/limited/limits",
                    {
                        "limit": {
                            "rate": f"{self.random.choice([8, 20, 40])}/s",
                            "concurrency": self.random.choice([3, 6]),
                        }
                    },
                )
            elif kind < 0.6:
                self.configuration[name]["call_timeout"] = self.random.choice(["800ms", "1s"])
                await self.send_setting(
                    "/v1/providers", {"providers": self.configuration}, "PUT", {"Content-Type": "application/yaml"}
                )
            else:
                outage = self.random.choice(
                    ["hang", "drop", "error", "apply_drop", "apply_hang", "late", "throttle", "unauthorized", "refused"]
                )
                duration_s = self.random.choice([0.5, 2, 5])
                self.write_entry("outage", t0=time.time(), provider=name, outage=outage, duration_s=duration_s)
                await self.send_request(
                    "GET", f"/control/outage/{name}/{outage}/{duration_s}", port=self.ports.provider
                )

    async def run_bulk_actions(self):
        while self.is_loading:
            await asyncio.sleep(self.random.uniform(3, 10))
            kind = self.random.random()
            if kind < 0.3 or self.is_after_backup:
                await self.send_setting("/v1/processors/ledger/pause")
                await asyncio.sleep(self.random.uniform(0.5, 3))
                await self.send_setting("/v1/processors/ledger/resume")
                continue
            action, comment, prefix = (
                "cancel" if kind < 0.6 else "rerun",
                secrets.token_hex(6),
                f"project {self.random.randint(1, 9)}",
            )
            since = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() - 15))
            # Every call emits a mark, so only an override reruns a processed event.
            override = "override=earlier_output,later_output&" if action == "rerun" and kind < 0.93 else ""
            entry, items = await self.list_items(
                f"/v1/processors/ledger/{action}?since={since}&prefix={quote(prefix)}&{override}",
                "items",
                50,
                "POST",
                {"comment": comment},
            )
            self.write_entry(
                "bulk",
                **entry,
                action=action,
                comment=comment,
                prefix=prefix,
                since=since,
                items=items,
                override=override,
            )
