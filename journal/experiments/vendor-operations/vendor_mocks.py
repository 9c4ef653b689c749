"""One loopback mock of Slack, GitHub, Kubernetes and Stripe that shares no code with the harness, and its processor."""
import collections
import itertools
import json
import pathlib
import random
import re
import sys
import threading
import time
from typing import Any, Optional

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parents[3] / "repro"))
import connectors_support as mocks
import pooled_support
import support
from connectors_support import Request, encode_json, format_time

REQUEST_LIFETIME_S = 4
SOURCE = """
@ProcessorSpec(id = "vendor", version = VERSION, start = StartPosition.EARLIEST, eventTypes = {"call", Outcome.EVENT_TYPE})
public class VendorProcessor implements Processor {
  public void process(Event event, ProcessorContext context) {
    if (event.outcome().isEmpty()) {
      var data = event.data();
      var obligation = Obligation.of(data.get("provider").asText(), data.get("target").asText(), data.get("payload"))
          .withTtl(Duration.ofMillis(data.path("ttl_ms").asLong(3_600_000)));
      obligation = data.has("operation") ? obligation.withOperation(data.get("operation").asText()) : obligation;
      context.recordObligation(data.has("tag") ? obligation.withTag(data.get("tag").asText()) : obligation);
    } else if (event.outcome().get() instanceof Outcome.Fulfilled fulfilled && !fulfilled.obligation().tag().isEmpty()) {
      var result = fulfilled.result();
      String target = fulfilled.obligation().target();
      context.recordObligation(switch (fulfilled.obligation().provider()) {
        case "pods" -> Obligation.of("deletions", target, result);
        case "charges" -> Obligation.of("refunds", target, Map.of("payment_intent", result.get("id"), "amount_cents", 1));
        default -> Obligation.of(fulfilled.obligation().provider(), target,
            Map.of("text", "reply " + fulfilled.obligation().tag(), "thread_ts", result.get("ts"))).withOperation("reply");
      });
    }
  }
}"""


class Vendors:
    """effects has the request of each effect, by the idempotency key or else by the name that it changes."""

    def __init__(self, seed: int = 1) -> None:
        self.lock = threading.Lock()
        self.random = random.Random(seed)
        self.fault_share = 0.0
        self.next_faults: list[str] = []
        self.counts: collections.Counter = collections.Counter()
        self.effects: dict[str, list[Any]] = collections.defaultdict(list)
        self.ids = itertools.count(1)
        self.last_time_us = 0
        self.channels: dict[str, list] = collections.defaultdict(list)
        self.comments: dict[str, list] = collections.defaultdict(list)
        self.events: dict[str, list] = collections.defaultdict(list)
        self.reviewers: dict[str, list] = collections.defaultdict(list)
        self.pods: dict[str, Any] = {}
        self.stripe = mocks.StripeMock()
        self.refunds: list[Any] = []
        self.refund_replies: dict[str, bytes] = {}
        mocks.MockHandler.do_DELETE = mocks.MockHandler.answer_request
        self.server = mocks.MockServer(self.create_response, support.API_PORT + 16)

    def create_response(self, request: Request) -> Optional[bytes]:
        arrival_time, fault = time.monotonic(), None
        self.counts[request.method] += 1
        if request.method != "GET" and self.next_faults:
            fault = self.next_faults.pop(0)
        elif self.random.random() < self.fault_share / (3 if request.method == "GET" else 1):
            fault = self.random.choice(["drop", "no_reply", "hang", "late", "error"])
        self.counts[fault or "answered"] += 1
        time.sleep(2 if fault == "late" else 0)
        with self.lock:
            if fault == "drop" or time.monotonic() > arrival_time + REQUEST_LIFETIME_S - 1:
                return None
            handlers = {"slack": self.call_slack, "repos": self.call_github, "api": self.call_pods, "v1": self.call_stripe}
            response = handlers[request.path.split("/")[1]](request)
        time.sleep(2 if fault == "hang" else 0)
        return {"no_reply": None, "error": encode_json(502, {})}.get(fault, response)

    def add_message(self, channel: str, **fields: Any) -> dict:
        self.last_time_us = max(self.last_time_us + 1, time.time_ns() // 1000)
        message = {"ts": "%d.%06d" % divmod(self.last_time_us, 10**6), "bot_id": "B1", **fields}
        self.channels[channel].append(message)
        return message

    def call_slack(self, request: Request) -> bytes:
        if request.method == "POST":
            body = json.loads(request.body)
            self.effects[body["metadata"]["event_payload"]["key"]].append(body)
            message = self.add_message(body.pop("channel"), **body)
            return encode_json(200, {"ok": True, "ts": message["ts"], "message": message})
        query = request.query
        messages = self.channels[query["channel"]]
        if request.path.endswith("replies"):
            messages = [item for item in messages if query["ts"] in (item["ts"], item.get("thread_ts"))]
            if not messages:
                return encode_json(200, {"ok": False, "error": "thread_not_found"})
            messages = [item for item in messages if item["ts"] >= query.get("cursor", query.get("oldest", ""))]
        else:
            messages = [
                item
                for item in reversed(messages)
                if "thread_ts" not in item and item["ts"] <= query.get("cursor", "9") and item["ts"] < query.get("latest", "9")
            ]
        size = int(query["limit"])
        cursor = messages[size]["ts"] if len(messages) > size else ""
        page = {"messages": messages[:size], "has_more": bool(cursor), "response_metadata": {"next_cursor": cursor}}
        return encode_json(200, {"ok": True, **page})

    def call_github(self, request: Request) -> bytes:
        _, _, owner, repository, _, number, resource = request.path.split("/")
        issue = f"{owner}/{repository}/{number}"
        if request.method == "POST" and resource == "comments":
            comment = {"id": next(self.ids), "updated_at": format_time(), **json.loads(request.body)}
            self.effects[re.match(r"<!-- surety-key: (\w+)", comment["body"])[1]].append(comment)
            self.comments[issue].append(comment)
            return encode_json(201, comment)
        if request.method == "POST":
            # As users report of GitHub, a login that does not exist is ignored.
            logins = [name for name in json.loads(request.body)["reviewers"] if not name.startswith("missing")]
            for login in logins:
                user = {"login": login, "type": "User"}
                self.effects[login].append(issue)
                self.reviewers[issue].append(user)
                self.events[issue].append({"event": "review_requested", "created_at": format_time(), "requested_reviewer": user})
            pull_request = {"number": int(number), "requested_reviewers": self.reviewers[issue], "requested_teams": []}
            response = encode_json(201, pull_request)
            self.reviewers[issue] = [user for user in self.reviewers[issue] if not user["login"].startswith("fast")]
            return response
        if resource == "requested_reviewers":
            return encode_json(200, {"users": self.reviewers[issue], "teams": []})
        items = self.events[issue]
        if resource == "comments":
            items = [item for item in self.comments[issue] if item["updated_at"] > request.query.get("since", "")]
        end = int(request.query["page"]) * int(request.query["per_page"])
        link = b'Link: <next>; rel="next"\r\n' if len(items) > end else b""
        return encode_json(200, items[end - int(request.query["per_page"]) : end], link)

    def call_pods(self, request: Request) -> bytes:
        body = json.loads(request.body or "{}")
        name = body["metadata"]["name"] if request.method == "POST" else request.path.rsplit("/", 1)[1]
        pod = self.pods.get(name)
        if request.method == "POST":
            if pod:
                return mocks.encode_status(409, "AlreadyExists", "exists", name)
            body["metadata"].update(namespace="sandboxes", uid=f"uid-{next(self.ids)}", creationTimestamp=format_time())
            self.pods[name] = {**body, "status": {"phase": "Pending"}}
            response = encode_json(201, self.pods[name])
            if "schedulingGates" not in body["spec"]:
                self.effects[body["metadata"]["annotations"]["surety.dev/key"]].append(body)
                self.pods[name]["status"] = {"phase": "Running", "conditions": [{"type": "Ready", "status": "True"}]}
            return response
        if not pod:
            return mocks.encode_status(404, "NotFound", "not found", name)
        metadata = pod["metadata"]
        if request.method == "PATCH":
            metadata.pop("finalizers", None)
        elif request.method == "DELETE" and body["preconditions"]["uid"] != metadata["uid"]:
            return mocks.encode_status(409, "Conflict", "Precondition failed: UID in precondition: other", name)
        elif request.method == "DELETE" and "deletionTimestamp" not in metadata:
            metadata["deletionTimestamp"] = format_time()
            self.effects[request.headers["Audit-ID"]].append(body)
        if "deletionTimestamp" in metadata and not metadata.get("finalizers"):
            del self.pods[name]
        return encode_json(200, pod)

    def call_stripe(self, request: Request) -> bytes:
        form = request.parse_form()
        if request.method == "GET" and request.path.count("/") == 2:
            objects = self.refunds if "refunds" in request.path else self.stripe.intents.values()
            name = "payment_intent" if "refunds" in request.path else "customer"
            return encode_json(200, {"data": [item for item in objects if item[name] == request.query[name]], "has_more": False})
        if "refunds" in request.path:
            key = request.headers["Idempotency-Key"]
            if key not in self.refund_replies:
                refund = {"id": f"re_{next(self.ids)}", "object": "refund", "status": "succeeded", **form}
                self.refunds.append({**refund, "metadata": {"surety_key": form["metadata[surety_key]"]}})
                self.effects[form["metadata[surety_key]"]].append(form)
                self.refund_replies[key] = encode_json(200, refund)
            return self.refund_replies[key]
        self.stripe.check_confirmation = self.confirm_intent
        intent_count = len(self.stripe.intents)
        response = self.stripe.create_response(request)
        if len(self.stripe.intents) > intent_count:
            self.stripe.intents[f"pi_{intent_count}"].update(form, metadata={"surety_key": form["metadata[surety_key]"]})
        return response

    def confirm_intent(self, intent: dict, form: dict) -> Optional[tuple[int, Any]]:
        """The first confirmation of a "flaky" card is declined, and a second one would succeed."""
        if intent["payment_method"] == "pm_flaky" and not intent["last_payment_error"]:
            error = {"type": "card_error", "code": "card_declined", "decline_code": "insufficient_funds"}
            intent.update(status="requires_payment_method", last_payment_error=error)
            return 402, {"error": {**error, "payment_intent": intent}}
        self.effects[intent["metadata"]["surety_key"]].append(dict(intent))
        return None

    def create_providers(self, deployment: support.Deployment, **settings: Any) -> dict[str, Any]:
        timing = {"contract": {"request_lifetime": f"{REQUEST_LIFETIME_S}s", "lookup_lag": "500ms"}}
        namespace = {"namespace": "sandboxes"}
        providers = {}
        for name, connector, options in [
            ("chat", "slack", timing),
            ("kept_chat", "slack", {**timing, "messages_never_deleted": True}),
            ("code", "github", timing),
            ("kept_code", "github", {**timing, "comments_never_changed": True}),
            ("pods", "kubernetes", {**namespace, "contract": {"key_retention": "24h"}}),
            ("deletions", "kubernetes_delete", namespace),
            ("charges", "stripe", {}),
            ("refunds", "stripe_refund", {}),
        ]:
            url = self.server.url + ("/slack" if connector == "slack" else "")
            providers[name] = mocks.create_vendor_provider(deployment, connector, url, **options, **settings)
            del providers[name]["payload_pointer"]
        return providers


def start_worker(deployment: pooled_support.Deployment, version: int) -> Any:
    return deployment.start_worker(deployment.compile_class(SOURCE.replace("VERSION", str(version))))
