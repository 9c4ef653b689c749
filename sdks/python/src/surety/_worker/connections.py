import asyncio
import logging
from collections.abc import Callable
from urllib.parse import urlsplit

from surety._endpoints import Endpoints, is_node_url
from surety._protocol import FEATURE_VERSION, NodeMessage, WorkerHello, WorkerMessage
from surety._worker.scheduler import Scheduler
from surety._worker.session import NodeSession

_DIAL_TIMEOUT_SECONDS = 3
_REDIAL_SECONDS = 0.05
_UPGRADE_SECONDS = 0.2
_UNAUTHORIZED_SECONDS = 1.0
_READ_BUFFER_BYTES = 1 << 20

_logger = logging.getLogger("surety.worker")


class WorkerRefusedError(Exception):
    """The cluster refuses the worker's processors or its token."""


class NodeConnections:
    """Keeps one connection to each node. Runs on the I/O thread."""

    def __init__(
        self, endpoints: Endpoints, hello: WorkerHello, scheduler: Scheduler, on_accepted: Callable[[], object]
    ) -> None:
        self._endpoints = endpoints
        self._hello = hello
        self._scheduler = scheduler
        self._on_accepted = on_accepted
        self._finished: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        # By node id, its session and what is set at the end of that.
        self._sessions: dict[str, tuple[NodeSession, asyncio.Event]] = {}
        self._target_urls = set(endpoints.urls)
        self._dialers: dict[str, asyncio.Task[None]] = {}
        self._unauthorized_urls: set[str] = set()
        # By URL, its last logged problem.
        self._problems: dict[str, str] = {}
        self._was_accepted = False

    @property
    def is_ready(self) -> bool:
        return not self._scheduler.is_draining and any(session.is_accepted for session, _ in self._sessions.values())

    async def run_connections(self) -> None:
        """Returns after a drain. Raises WorkerRefusedError after a refusal."""
        self._start_dialers()
        await self._finished

    def start_draining(self, timeout_seconds: float) -> None:
        if self._scheduler.is_draining:
            return
        _logger.info("Draining")
        self._scheduler.is_draining = True
        for session, _ in self._sessions.values():
            session.send_message(WorkerMessage(draining=True))
        self._scheduler.start_jobs()
        asyncio.get_running_loop().call_later(timeout_seconds if self._sessions else 0, self.finish_worker)

    def finish_worker(self, error: BaseException | None = None) -> None:
        if self._finished.done():
            return
        if error:
            _logger.error("Stopping: %s", error)
            self._finished.set_exception(error)
        else:
            self._finished.set_result(None)

    def _start_dialers(self) -> None:
        for url in self._target_urls - self._dialers.keys():
            self._dialers[url] = asyncio.create_task(self._run_dialer(url))

    async def _run_dialer(self, url: str) -> None:
        try:
            while url in self._target_urls and not self._scheduler.is_draining:
                await asyncio.sleep(await self._connect_once(url))
        except Exception as error:
            self.finish_worker(error)
        del self._dialers[url]
        self._problems.pop(url, None)

    async def _connect_once(self, url: str) -> float:
        """Returns when the connection has failed or ended, with the seconds before the next one."""
        self._endpoints.reload_token()
        parts = urlsplit(url)
        port = parts.port or (443 if parts.scheme == "https" else 80)
        session = None
        try:
            try:
                async with asyncio.timeout(_DIAL_TIMEOUT_SECONDS):
                    streams = await asyncio.open_connection(parts.hostname, port, limit=_READ_BUFFER_BYTES)
                    session = NodeSession(*streams)
                    status, headers = await session.request_upgrade(url, self._endpoints)
                feature_version = int(headers.get("surety-feature-version", 0))
            except (OSError, EOFError, ValueError, asyncio.LimitOverrunError) as error:
                self._log_problem(url, str(error) or repr(error))
                return _REDIAL_SECONDS
            self._unauthorized_urls.discard(url)
            if status != 101:
                return self._handle_status(url, status)
            if feature_version < FEATURE_VERSION:
                self._log_problem(url, f"its cluster has not reached feature version {FEATURE_VERSION}")
                return _UPGRADE_SECONDS
            node_id = headers.get("surety-node-id", url)
            if node_id in self._sessions:
                session.close()
                await self._sessions[node_id][1].wait()
            elif not self._scheduler.is_draining:
                await self._run_session(url, node_id, session)
            return _REDIAL_SECONDS
        finally:
            if session:
                session.close()

    def _handle_status(self, url: str, status: int) -> float:
        self._log_problem(url, f"it answers with status {status}")
        if status not in (401, 403):
            return _REDIAL_SECONDS
        self._unauthorized_urls.add(url)
        if not self._was_accepted and self._unauthorized_urls.issuperset(self._endpoints.urls):
            message = f"Every node refuses the token with status {status}. It needs the scope worker"
            self.finish_worker(WorkerRefusedError(message))
        return _UNAUTHORIZED_SECONDS

    async def _run_session(self, url: str, node_id: str, session: NodeSession) -> None:
        def handle_message(message: NodeMessage) -> None:
            for delivery in message.deliveries:
                self._scheduler.add_delivery(session, delivery)
            self._scheduler.start_jobs()
            self._handle_notices(session, url, node_id, message)

        self._sessions[node_id] = (session, asyncio.Event())
        session.send_message(WorkerMessage(hello=self._hello))
        reason = await session.receive_messages(handle_message)
        session.close()
        self._sessions.pop(node_id)[1].set()
        self._scheduler.decline_expired_jobs()
        self._scheduler.start_jobs()
        if not self._scheduler.is_draining:
            self._log_problem(url, reason)
        elif not self._sessions:
            self.finish_worker()

    def _handle_notices(self, session: NodeSession, url: str, node_id: str, message: NodeMessage) -> None:
        if message.refusal:
            self.finish_worker(WorkerRefusedError(f"{node_id} refuses this worker: {message.refusal}"))
        if message.standby_reason:
            _logger.warning("On standby at %s: %s", node_id, message.standby_reason)
        elif message.HasField("standby_reason"):
            _logger.info("No longer on standby at %s", node_id)
        if message.accepted:
            session.is_accepted = self._was_accepted = True
            self._problems.pop(url, None)
            _logger.info("Connected to %s at %s", node_id, url)
            self._on_accepted()
        if message.node_urls:
            self._target_urls = set(self._endpoints.urls) | {
                node_url.rstrip("/")
                for node_url in message.node_urls.values()
                if is_node_url(node_url) and (node_url.startswith("https:") or url.startswith("http:"))
            }
            self._start_dialers()

    def _log_problem(self, url: str, problem: str) -> None:
        if self._problems.get(url) != problem:
            _logger.warning("No connection to %s: %s", url, problem)
        self._problems[url] = problem
