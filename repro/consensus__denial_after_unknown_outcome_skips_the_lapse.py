#!/usr/bin/env python3
"""The advice in the 409 of an early denial leads to a denial before the lapse, and so to a second charge.

1. A keyless charge times out. It takes effect after 25 s, within request_lifetime (40 s).
2. The operator finds no charge at the provider, which is true, and resolves the obligation as expired.
3. That gets 409: "Try again in N s, or resolve the obligation as outcome_unknown and then record your finding".
   The operator does the latter, and resubmits the obligation if Surety accepts the denial.

Expected: one charge, because a denial is refused while a request could still take effect.
Without the trigger, the operator takes no step after the first 409.
"""
import sys
import threading
import time

sys.dont_write_bytecode = True
import consensus_support as consensus
import blackbox
import support

LATE_DELAY_S = 25
charges = []
late_charge = threading.Event()


def create_response(request):
    if request is provider.requests[0]:
        time.sleep(LATE_DELAY_S)
    charges.append(request.key)
    if request is provider.requests[0]:
        late_charge.set()
    return support.encode_response(200, b"{}")


def decide_obligation(action, **body):
    return consensus.send_decision(deployment, obligation_id, action, body)


provider = support.ScriptedProvider()
provider.create_response = create_response
with support.create_deployment() as deployment:
    configuration = provider.get_configuration(contract={"request_lifetime": "40s"}, call_timeout="1s")
    consensus.start_cluster(deployment, {"payments": configuration})
    consensus.request_effect(deployment, "project", "invoice", "payments", "customer")
    support.require_precondition(support.wait_until(lambda: provider.requests, 30), "the charge is sent")
    time.sleep(2)
    obligation_id = consensus.list_obligations(deployment, "project")[0]["obligation_id"]
    status, reply = decide_obligation("resolve", outcome="expired")
    support.require_precondition(status == 409, f"the first denial gets 409, actual {status} {reply}")
    print(f"the first denial: {reply['detail']}")
    denial_status = None
    if consensus.HAS_TRIGGER:
        decide_obligation("resolve", outcome="failed", reason="outcome_unknown")
        support.require_precondition(not charges, "the provider has no charge when the operator checks")
        denial_status, _ = decide_obligation("resolve", outcome="expired")
        if denial_status == 200:
            decide_obligation("resubmit")
    support.require_precondition(late_charge.wait(40), "the first request takes effect")
    support.wait_until(lambda: len(charges) > 1, 3)
blackbox.finish(
    len(charges) == 1 and denial_status != 200,
    f"expected: 1 charge and no early denial; actual: {len(charges)} charges, second denial: {denial_status}",
)
