"""A scriptable provider for the `http` connector, and a processor that uses every option of an obligation."""
import http.server
import json
import pathlib
import sys
import threading
import time
import urllib.parse
from typing import Any, Callable, NamedTuple, Optional

sys.dont_write_bytecode = True
sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent / "lib"))
import blackbox
import scenario
import support

PROCESSOR_SOURCE = """
@ProcessorSpec(id = "options", start = StartPosition.EARLIEST, eventTypes = "options.requested")
public class OptionsProcessor implements Processor {
  public void process(Event event, ProcessorContext context) {
    for (var key : event.data().path("cancel_keys")) {
      context.cancelObligation(key.asText());
    }
    for (var effect : event.data().path("effects")) {
      Obligation obligation = Obligation.of(effect.get("provider").asText(), effect.get("target").asText(),
          Map.of("event_id", event.id(), "value", effect.path("value").asText()));
      if (effect.has("account")) obligation = obligation.withAccount(effect.get("account").asText());
      if (effect.has("ttl_ms")) obligation = obligation.withTtl(Duration.ofMillis(effect.get("ttl_ms").asLong()));
      if (effect.has("delay_ms")) obligation = obligation.withNotBefore(event.time().plusMillis(effect.get("delay_ms").asLong()));
      if (effect.has("supersede_key")) obligation = obligation.withSupersedeKey(effect.get("supersede_key").asText());
      if (effect.has("policy")) obligation = obligation.withOverduePolicy(OverduePolicy.valueOf(effect.get("policy").asText()));
      context.recordObligation(obligation);
    }
  }
}"""

# A status, a JSON document and optional headers. None closes the connection without a response.
Response = Optional[tuple]


class Call(NamedTuple):
    kind: str  # send, lookup or abort
    path_prefix: str
    key: str
    token: str
    body: dict[str, Any]
    time_s: float


class ScriptedProvider(http.server.ThreadingHTTPServer):
    daemon_threads = True
    request_queue_size = 4096

    def __init__(self, handle_call: Callable[[Call], Response], port_offset: int = 1) -> None:
        super().__init__(("127.0.0.1", support.PROVIDER_PORT + port_offset), ScriptedHandler)
        self.handle_call = handle_call
        self.calls: list[Call] = []
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def get_configuration(
        self, contract: dict[str, Any], path_prefix: str = "effects", **settings: Any
    ) -> dict[str, Any]:
        return {
            "connector": "http",
            "url": f"http://127.0.0.1:{self.server_port}/{path_prefix}",
            "contract": contract,
            **settings,
        }

    def handle_error(self, request: Any, client_address: Any) -> None:
        if not isinstance(sys.exc_info()[1], (ConnectionError, json.JSONDecodeError)):
            super().handle_error(request, client_address)


class ScriptedHandler(blackbox.ProviderHandler):
    server: ScriptedProvider

    def serve_call(self, kind: str, key: str, body: dict[str, Any]) -> None:
        token = self.headers.get("Authorization", "").removeprefix("Bearer ")
        call = Call(kind, self.path.split("/")[1], urllib.parse.unquote(key), token, body, time.monotonic())
        self.server.calls.append(call)
        response = self.server.handle_call(call)
        if response is None:
            self.close_connection = True
            return
        content = json.dumps(response[1]).encode()
        self.send_response(response[0])
        for name, value in (response[2] if len(response) > 2 else {}).items():
            self.send_header(name, value)
        self.send_header("Content-Type", "application/json")
        self.send_header("Content-Length", str(len(content)))
        self.end_headers()
        self.wfile.write(content)

    def do_GET(self) -> None:
        self.serve_call("lookup", self.path.split("/")[2], {})

    def do_POST(self) -> None:
        body = self.read_body()
        if self.path.endswith("/abort"):
            self.serve_call("abort", self.path.split("/")[2], {})
        else:
            self.serve_call("send", self.headers["Idempotency-Key"].strip('"'), json.loads(body))


def create_state_response(state: str) -> Response:
    return 200, {"state": state, "now_ms": int(time.time() * 1000), "result": {}}


def start_deployment(deployment: scenario.Deployment, providers: dict[str, Any], node_count: int = 1) -> None:
    deployment.start_nodes(providers, node_count)
    deployment.start_workers(1, deployment.compile_class(PROCESSOR_SOURCE))


def create_event(event_id: str, provider: str, target: str = "customer", **options: Any) -> dict[str, Any]:
    return {
        "id": event_id,
        "type": "options.requested",
        "data": {"effects": [{"provider": provider, "target": target, **options}]},
    }


def list_outcomes(deployment: scenario.Deployment, stream: str) -> list[str]:
    """Returns each recorded outcome, or its reason if it is `failed`."""
    return [data.get("reason") or data["outcome"] for data in deployment.read_data(stream, support.SETTLED)]
