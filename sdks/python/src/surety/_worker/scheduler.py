"""Decides when each delivery starts, by the sections Queueing, Isolation and Draining of the worker protocol."""

import math
import threading
import time
from collections import OrderedDict
from collections.abc import Callable
from dataclasses import dataclass, field

from surety._protocol import ISOLATION_EXCLUSIVE, Delivery, DeliveryResult, WorkerHello, WorkerMessage
from surety._worker.session import Callback, NodeSession

# An ordered set. A dict would scan its deleted entries to find the first.
_Queue = OrderedDict["Job", None]


@dataclass
class _Pool:
    """The deliveries of one processor."""

    free_count: float
    foreground: _Queue = field(default_factory=OrderedDict)
    background: _Queue = field(default_factory=OrderedDict)


class Job:
    """An unanswered delivery. The handlers' thread uses only `delivery` and the methods."""

    def __init__(self, session: NodeSession, delivery: Delivery, pool: _Pool, queue: _Queue) -> None:
        self.session = session
        self.delivery = delivery
        self.host = (delivery.processor_id, delivery.stream)
        self.pool = pool
        # Where it waits once its host is free.
        self.queue = queue
        self.is_admitted = False
        self._arrival_time = time.monotonic()
        self.start_deadline = self._arrival_time + (delivery.start_timeout_ms or math.inf) / 1000
        self._queue_time_ms = 0
        self._claim = threading.Lock()

    def claim_job(self) -> bool:
        """Returns True to one caller, so the delivery is either started or declined."""
        is_claimed = self._claim.acquire(blocking=False)
        if is_claimed:
            self._queue_time_ms = round((time.monotonic() - self._arrival_time) * 1000)
        return is_claimed

    def create_answer(self, result: DeliveryResult) -> WorkerMessage:
        result.queue_time_ms = self._queue_time_ms
        return WorkerMessage(results=[result])


class Scheduler:
    """Runs on the I/O thread. `start_jobs` has to follow each change."""

    def __init__(self, hello: WorkerHello, offer_job: Callable[[Job], None]) -> None:
        self.is_draining = False
        self._offer_job = offer_job
        limits = dict(hello.max_concurrency)
        self._pools = {processor.id: _Pool(limits.get(processor.id, math.inf)) for processor in hello.processors}
        self._jobs: set[Job] = set()
        # All but the first job of a host wait for it.
        self._host_jobs: dict[tuple[str, str], list[Job]] = {}
        self._isolated_queue: _Queue = OrderedDict()
        # From its `started` until its result is written.
        self._isolated_job: Job | None = None
        self._admitted_count = 0

    def add_delivery(self, session: NodeSession, delivery: Delivery) -> None:
        pool = self._pools[delivery.processor_id]
        shared_queue = pool.background if delivery.background else pool.foreground
        job = Job(session, delivery, pool, self._isolated_queue if delivery.isolation else shared_queue)
        self._jobs.add(job)
        host_jobs = self._host_jobs.setdefault(job.host, [])
        host_jobs.append(job)
        if len(host_jobs) == 1:
            job.queue[job] = None

    def find_job(self, delivery: Delivery) -> Job | None:
        return next((job for job in self._jobs if job.delivery is delivery), None)

    def answer_job(self, job: Job, answer: WorkerMessage, on_written: Callback | None = None) -> None:
        if job not in self._jobs:
            return
        self._remove_job(job)

        def end_isolation() -> None:
            if on_written:
                on_written()
            self._isolated_job = None
            self.start_jobs()

        job.session.send_result(answer, end_isolation if job is self._isolated_job else on_written)

    def decline_expired_jobs(self) -> None:
        """Removes the deliveries that have not started, and have lost their connection or passed their timeout."""
        now = time.monotonic()
        for job in [job for job in self._jobs if job.start_deadline <= now or not job.session.is_open]:
            self._decline_job(job)

    def start_jobs(self) -> None:
        """Starts what can start, and declines what may not wait."""
        job_count = -1
        # A decline can free a host for a job in a queue that was already visited.
        while job_count != len(self._jobs):
            job_count = len(self._jobs)
            self._start_isolated_job()
            if self.is_draining:
                for job in list(self._isolated_queue):
                    self._decline_job(job)
            isolated_jobs = (self._isolated_job, next(iter(self._isolated_queue), None))
            is_exclusive = any(job and job.delivery.isolation == ISOLATION_EXCLUSIVE for job in isolated_jobs)
            for pool in self._pools.values():
                self._start_queued_jobs(pool.foreground, is_exclusive)
                self._start_queued_jobs(pool.background, is_exclusive)

    def _start_queued_jobs(self, queue: _Queue, is_exclusive: bool) -> None:
        while queue:
            job = next(iter(queue))
            if not is_exclusive and job.session.is_open and job.pool.free_count > 0:
                self._admit_job(job)
                self._offer_job(job)
            elif is_exclusive or self.is_draining or not job.session.is_open:
                self._decline_job(job)
            else:
                return

    def _start_isolated_job(self) -> None:
        job = next(iter(self._isolated_queue), None)
        if not job or self._isolated_job or job.pool.free_count == 0:
            return
        if job.delivery.isolation == ISOLATION_EXCLUSIVE and self._admitted_count > 0:
            return
        self._isolated_job = job
        self._admit_job(job)

        def offer_started_job() -> None:
            if job.session.is_open:
                self._offer_job(job)
            else:
                self._decline_job(job)
            self.start_jobs()

        started = {"partition": job.delivery.partition, "epoch": job.delivery.epoch}
        job.session.send_message(WorkerMessage(started=started), offer_started_job)

    def _admit_job(self, job: Job) -> None:
        del job.queue[job]
        job.is_admitted = True
        job.pool.free_count -= 1
        self._admitted_count += 1

    def _decline_job(self, job: Job) -> None:
        """Does nothing if the job has started."""
        if job.claim_job():
            result = DeliveryResult(partition=job.delivery.partition, epoch=job.delivery.epoch, declined=True)
            self.answer_job(job, job.create_answer(result))

    def _remove_job(self, job: Job) -> None:
        self._jobs.remove(job)
        job.queue.pop(job, None)
        if job.is_admitted:
            job.pool.free_count += 1
            self._admitted_count -= 1
        host_jobs = self._host_jobs[job.host]
        was_first = host_jobs[0] is job
        host_jobs.remove(job)
        if not host_jobs:
            del self._host_jobs[job.host]
        elif was_first:
            host_jobs[0].queue[host_jobs[0]] = None
