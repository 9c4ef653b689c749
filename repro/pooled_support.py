"""A pooled billing application, in which projects send their usage to organizations, with its load and checker."""
import contextlib
import http.client
import json
import pathlib
import random
import shutil
import sys
import tempfile
import time
from typing import Any, Iterator, Optional

sys.path.insert(0, str(pathlib.Path(__file__).resolve().parent / "lib"))
import scenario
from scenario import Document
from support import require_precondition, wait_until

SOURCE = """
@ProcessorSpec(id = "pool", version = VERSION, start = StartPosition.EARLIEST,
    eventTypes = {"usage", "reported"}, timerNames = "delayed*")
public class PoolProcessor implements Processor {
  static final StateKey<Long> COUNT = StateKey.of("count", Long.class);

  public void process(Event event, ProcessorContext context) {
    var data = event.timer().isPresent() ? event.timer().get().data() : event.data();
    if (data.path("halt_version").asInt() == VERSION) Runtime.getRuntime().halt(9);
    if (data.path("throw_version").asInt() == VERSION) throw new IllegalStateException("version VERSION");
    if (data.has("delay_ms") && event.timer().isEmpty()) {
      context.setTimer("delayed" + event.id(), event.time().plusMillis(data.get("delay_ms").asLong()), data);
      return;
    }
    long count = context.get(COUNT).orElse(0L) + 1;
    context.set(COUNT, count);
    String id = data.get("id").asText();
    boolean isQuiet = data.path("quiet").asBoolean();
    if (data.has("to")) {
      context.sendEvent(data.get("to").asText(), "reported", Map.of("id", id, "count", count, "quiet", isQuiet,
          "padding", "x".repeat(data.path("padding_bytes").asInt())));
    }
    if (!isQuiet) {
      context.recordObligation(Obligation.of("keyed", event.sourceStream().orElse("own"),
          Map.of("event_id", id, "count", count, "sender_count", data.path("count").asLong(), "version", VERSION)));
    }
  }
}"""


class Deployment(scenario.Deployment):
    def __init__(self, directory: pathlib.Path) -> None:
        super().__init__(directory)
        self.archive = directory / "archive"
        self.class_directories: dict[int, str] = {}
        self.start_time = time.monotonic()

    def start_version(self, version: int) -> Any:
        if version not in self.class_directories:
            self.class_directories[version] = self.compile_class(SOURCE.replace("VERSION", str(version)))
        return self.start_worker(self.class_directories[version])

    def start_application(self, node_count: int, has_archive: bool) -> Any:
        """Returns the worker of version 1."""
        self.start_nodes(self.provider.get_configuration("keyed"), node_count)
        worker = self.start_version(1)
        if has_archive:
            self.require_command("archive", "enable", str(self.archive))
            is_active = wait_until(lambda: "active" in self.run_command("archive", "status").stdout, 60)
            require_precondition(is_active, "the archive is active within 60 s")
        require_precondition(wait_until(self.find_processor, 60), "the processor is registered within 60 s")
        return worker

    def require_command(self, *arguments: str) -> str:
        result = self.run_command(*arguments)
        require_precondition(result.returncode == 0, f"{' '.join(arguments)} succeeds: {result.stderr}")
        return result.stdout

    def call_api(self, method: str, path: str, document: Any = None) -> tuple[int, Any]:
        """Makes one request. The status is 0 if it has no response."""
        connection = http.client.HTTPConnection(random.choice(self.nodes)["url"].removeprefix("http://"), timeout=15)
        headers = {"Authorization": f"Bearer {self.token}", "Content-Type": "application/json"}
        with contextlib.closing(connection):
            try:
                connection.request(method, path, None if document is None else json.dumps(document), headers)
                response = connection.getresponse()
                return response.status, json.loads(response.read())
            except (OSError, http.client.HTTPException) as error:
                return 0, str(error)

    def find_processor(self) -> Optional[Document]:
        return next(iter(self.request_json("/v1/cluster")["processors"]), None)

    def list_effects(self, stream: str) -> list[Document]:
        return [call.payload for call in list(self.provider.effects) if call.stream == stream]


def get_data_directory(node: Document) -> pathlib.Path:
    return pathlib.Path(node["arguments"][node["arguments"].index("--data") + 1])


def create_usage(event_id: str, **data: Any) -> Document:
    return {"id": event_id, "type": "usage", "data": {"id": event_id, **data}}


@contextlib.contextmanager
def create_deployment() -> Iterator[Deployment]:
    """The argument --keep leaves the directory, for its logs."""
    directory = pathlib.Path(tempfile.mkdtemp(prefix="repro-"))
    try:
        with contextlib.closing(Deployment(directory)) as deployment:
            yield deployment
    finally:
        if "--keep" in sys.argv:
            print(f"kept {directory}")
        else:
            shutil.rmtree(directory)
