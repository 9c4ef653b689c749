#!/usr/bin/env python3
"""After a rollback between two versions with the same code, the stream is parked at a timer that both of them set.

Each event moves the timer "idle". The second event of a stream also sets the timer "charge".

Expected: version 1 charges when that timer fires, as on c278b74. With --without-trigger, the code sets no timer "idle".
"""
import sys

sys.dont_write_bytecode = True
from undo_support import HAS_TRIGGER, blackbox, compile_processor, deploy_version, support
from support import require_precondition, wait_until

STREAM = "project-1"
BODY = """
if (event.timer().isPresent()) {
  if (event.timer().get().name().equals("charge")) context.recordObligation(Obligation.of("payments", "customer", Map.of()));
  return;
}
var countKey = StateKey.of("usage_count", Long.class);
long usageCount = context.get(countKey).orElse(0L) + 1;
context.set(countKey, usageCount);
if (usageCount == 2) context.setTimer("charge", event.time().plusSeconds(8));
""" + (
    'context.setTimer("idle", event.time().plus(Duration.ofDays(1)));' if HAS_TRIGGER else ""
)

with support.create_deployment() as deployment:
    deployment.start_nodes({"payments": support.ScriptedProvider().get_configuration()})
    older = compile_processor(deployment, 1, ["usage"], BODY)
    worker = deploy_version(deployment, compile_processor(deployment, 2, ["usage"], BODY), 2)
    for index in range(2):
        deployment.append_event(STREAM, f"usage-{index}", "usage")
    deployment.wait_until_processed(STREAM)
    worker.kill()
    require_precondition(not deployment.read_data(STREAM, support.RECORDED), "the timer is pending at the rollback")
    deploy_version(deployment, older, 1)
    require_precondition(wait_until(lambda: deployment.read_data(STREAM, "surety.timer.fired"), 30), "the timer fires")
    failure = deployment.wait_until_processed(STREAM)["failure"]
    charge_count = len(deployment.read_data(STREAM, support.RECORDED))
blackbox.finish(
    charge_count == 1, f"expected 1 charge; actual {charge_count}, failure {failure and failure['error'][:160]}"
)
