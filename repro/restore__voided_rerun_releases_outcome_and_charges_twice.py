#!/usr/bin/env python3
"""A restore voids a pending rerun, so the processor retries the outcome that the forgotten rerun replaced: two charges.

Steps, on one node. The processor charges an invoice, and charges it again if that charge expires.
1. The procedure of docs/bad-deploys.md, up to the rerun: pause, cancel the charge of version 1, deploy version 2, rerun.
2. The node is stopped and backed up. The operator resumes the processor and the provider, and the rerun's charge is fulfilled.
3. The backup is restored, and the operator resumes both again. No cancellation, resubmit or deploy followed the backup.

Expected: one charge for the invoice.
Without the trigger, the backup is taken after step 2.
"""
import recovery_support
import undo_support
from recovery_support import blackbox, require_precondition, scenario, support, wait_until

STREAM = "project-1"
PROCESS = """
    if (event.type().equals("invoice") || event.data().path("outcome").asText().equals("expired")) {
      context.recordObligation(Obligation.of("keyless", "customer",
          Map.of("event_id", "invoice-1", "source_type", event.type(), "version", %d)));
    }"""


def compile_version(version: int) -> str:
    return undo_support.compile_processor(cluster, version, ["invoice", support.SETTLED], PROCESS % version)


def restart_node(copy_directory) -> None:
    cluster.terminate_nodes([1])
    copy_directory([1])
    cluster.launch_nodes([1], [1])
    cluster.require_ready([1])


def resume_billing() -> None:
    cluster.request_json("/v1/processors/billing/resume", {})
    cluster.wait_until_processed(STREAM)
    cluster.resume_provider("keyless")
    require_precondition(
        wait_until(lambda: not cluster.request_json("/v1/obligations")["obligations"], 60), "every obligation settles"
    )


with recovery_support.create_cluster() as cluster:
    cluster.write_providers(cluster.provider.get_configuration("keyless"))
    cluster.launch_nodes([1], [1])
    cluster.require_ready([1])
    worker = undo_support.deploy_version(cluster, compile_version(1), 1)
    cluster.request_json("/v1/providers/keyless/pause", {})
    cluster.append_event(STREAM, "invoice-1", "invoice", {})
    require_precondition(wait_until(lambda: cluster.read_data(STREAM, support.RECORDED), 30), "a charge is recorded")
    cluster.request_json("/v1/processors/billing/pause", {})
    cluster.request_json("/v1/processors/billing/cancel?version=1", {})
    undo_support.deploy_version(cluster, compile_version(2), 2, worker)
    cluster.request_json("/v1/processors/billing/rerun?since=2020-01-01T00:00:00Z", {})
    if scenario.HAS_TRIGGER:
        restart_node(cluster.back_up_nodes)
    resume_billing()
    require_precondition(len(cluster.provider.effects) == 1, "the invoice has one charge before the restore")
    if not scenario.HAS_TRIGGER:
        restart_node(cluster.back_up_nodes)
    restart_node(cluster.restore_nodes)
    require_precondition(wait_until(cluster.get_recovery_count, 20), "the restore is detected")
    resume_billing()
    print(
        "actions:",
        [(item["action"], item.get("comment")) for item in cluster.read_data(STREAM, undo_support.OPERATOR_ACTION)],
    )
    print("outcomes:", [item["outcome"] for item in cluster.read_data(STREAM, support.SETTLED)])
    charges = [call.payload for call in cluster.provider.effects]

blackbox.finish(len(charges) == 1, f"charges of the invoice: expected 1, actual {len(charges)} {charges}")
