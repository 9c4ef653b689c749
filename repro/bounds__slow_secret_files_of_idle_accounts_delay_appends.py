#!/usr/bin/env python3
"""Secret files on a network mount delay every append by seconds, although no obligation needs them.

A provider has 20 accounts with a secret file each. Opening such a file takes 50 ms (--latency-ms).
There is no worker and no obligation. A client appends 21 events, one after another.

Expected: the median append takes less than 300 ms.
Without the trigger, the files open at once. Options: --nodes 3.
"""
import os
import statistics
import subprocess
import time

import crashes_support
from crashes_support import get_option, send_request, support

FAULT_SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdarg.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

int open64(const char *path, int flags, ...) {
  va_list arguments;
  va_start(arguments, flags);
  int mode = va_arg(arguments, int);
  va_end(arguments);
  if (strstr(path, "/secret-mount/")) usleep(1000 * atoi(getenv("OPEN_LATENCY_MS")));
  return ((int (*)(const char *, int, ...)) dlsym(RTLD_NEXT, "open64"))(path, flags, mode);
}
int open(const char *, int, ...) __attribute__((alias("open64")));
"""

with support.create_deployment() as deployment:
    library, mount = deployment.directory / "fault.so", deployment.directory / "secret-mount"
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-x", "c", "-", "-o", str(library), "-ldl"], input=FAULT_SOURCE.encode(), check=True
    )
    mount.mkdir()
    names = [f"account-{index}" for index in range(20)]
    for name in names:
        (mount / name).write_text(name)
    latency_ms = get_option("--latency-ms", 50) if crashes_support.HAS_TRIGGER else 0
    os.environ.update(LD_PRELOAD=str(library), OPEN_LATENCY_MS=str(latency_ms))
    accounts = {name: {"token": f"file:{mount / name}"} for name in names}
    crashes_support.start_nodes(deployment, {"chat": support.ScriptedProvider().get_configuration(accounts=accounts)})
    time.sleep(3)
    durations_ms, statuses = [], set()
    for index in range(21):
        start_s = time.monotonic()
        path = f"/v1/streams/project-{index}/events"
        statuses.add(send_request(deployment, "POST", path, {"id": "1", "type": "note"}, timeout_s=3)[0])
        durations_ms.append(round(1000 * (time.monotonic() - start_s)))
    median_ms = statistics.median(durations_ms)

support.blackbox.finish(
    median_ms < 300,
    f"median append: expected under 300 ms, actual {median_ms} ms of {durations_ms}, statuses {statuses}",
)
