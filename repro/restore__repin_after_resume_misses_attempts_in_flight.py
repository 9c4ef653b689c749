#!/usr/bin/env python3
"""After a restore and a resume, `providers repin` omits the obligations whose first attempt is being committed.

1. The backup has 300 unsent charges. The token is renewed for the same account, and the backup is restored.
2. The provider is resumed, so each charge in turn makes an attempt that fails without a request.
3. The operator repins meanwhile. Each fdatasync takes 60 ms until then, so that some attempt is always in flight.

Expected: every charge is fulfilled. With --without-trigger, the repin precedes the resume.
"""
import collections
import sys

sys.dont_write_bytecode = True
from recovery_support import create_cluster, require_precondition, scenario, support, wait_until

STREAM_COUNT = 300
SLOW_SYNC_SOURCE = """
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
int fdatasync(int descriptor) {
  if (access(getenv("SLOW_SYNC_FILE"), F_OK) == 0) usleep(60000);
  return syscall(SYS_fdatasync, descriptor);
}"""


def start_node() -> None:
    cluster.launch_nodes([1], [], "--partitions", "1")
    cluster.require_ready([1])


def list_obligations() -> list[dict]:
    return cluster.request_json("/v1/obligations?limit=1000")["obligations"]


with create_cluster() as cluster:
    secret_file, source_file, flag_file = (cluster.directory / name for name in ("secret", "slow_sync.c", "slow"))
    secret_file.write_text("first-0123456789abcdef")
    source_file.write_text(SLOW_SYNC_SOURCE)
    cluster.preload_library("node-1", source_file, SLOW_SYNC_FILE=flag_file)
    cluster.write_providers(
        cluster.provider.get_configuration("payments", token=f"file:{secret_file}", rate_limit="40/s")
    )
    start_node()
    cluster.request_json("/v1/providers/payments/pause", {})
    (worker,) = cluster.start_workers(1)
    cluster.append_to_streams(STREAM_COUNT, "order", "payments")
    require_precondition(wait_until(lambda: len(list_obligations()) == STREAM_COUNT, 60), "the charges are recorded")
    support.stop_process(worker)
    cluster.terminate_nodes([1])
    cluster.back_up_nodes([1])

    secret_file.write_text("renewed-0123456789abcdef")
    cluster.restore_nodes([1])
    start_node()
    require_precondition(cluster.get_recovery_count() > 0, "the restore is detected")
    flag_file.touch()
    repin = cluster.start_command(["providers", "repin", "payments", *cluster.get_connection_options()])
    if scenario.HAS_TRIGGER:
        cluster.resume_provider("payments")
    wait_until(lambda: repin.poll() is not None or any(item["decisions"] for item in list_obligations()), 60)
    flag_file.unlink()
    require_precondition(repin.wait(120) == 0, f"the repin succeeds: {repin.log_file.read_text()[-300:]}")
    cluster.resume_provider("payments")
    wait_until(lambda: all(item["waiting_reason"] == "outdated_settings" for item in list_obligations()), 60)
    wait_until(lambda: not list_obligations(), 10)
    reasons = collections.Counter(item["waiting_reason"] for item in list_obligations())
    charge_count = len(cluster.provider.effects)
scenario.finish_check(
    charge_count == STREAM_COUNT, f"expected {STREAM_COUNT} charges; actual {charge_count}, waiting {dict(reasons)}", {}
)
