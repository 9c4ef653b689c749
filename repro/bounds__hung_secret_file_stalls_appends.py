#!/usr/bin/env python3
"""The file system of a provider's secret hangs, as a network mount can, while no obligation needs the secret.

With --token, the node's token file hangs instead.

Expected: each append and each read is answered within 5 s, and an obligation is fulfilled once the file system has returned.
Without the trigger, the file system does not hang.
"""
import os
import subprocess
import sys
import time

import crashes_support
from crashes_support import send_request, support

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
  while (!strcmp(path, getenv("HUNG_FILE")) && !access(getenv("HANG_FLAG_FILE"), F_OK)) usleep(10000);
  return ((int (*)(const char *, int, ...)) dlsym(RTLD_NEXT, "open64"))(path, flags, mode);
}
int open(const char *, int, ...) __attribute__((alias("open64")));
"""

with support.create_deployment() as deployment:
    library, secret_file, flag_file = (deployment.directory / name for name in ("fault.so", "secret", "hang"))
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-x", "c", "-", "-o", str(library), "-ldl"], input=FAULT_SOURCE.encode(), check=True
    )
    secret_file.write_text("first-secret")
    hung_file = deployment.token_file if "--token" in sys.argv else secret_file
    os.environ.update(LD_PRELOAD=str(library), HUNG_FILE=str(hung_file), HANG_FLAG_FILE=str(flag_file))
    provider = support.ScriptedProvider()
    crashes_support.start_nodes(deployment, {"mail": provider.get_configuration(token=f"file:{secret_file}")})
    crashes_support.start_processor(deployment, 'context.recordObligation(Obligation.of("mail", "user", 1));')
    if crashes_support.HAS_TRIGGER:
        flag_file.touch()
    statuses = []
    while len(statuses) < 40 and all(status == 200 for status in statuses):
        time.sleep(0.3)
        path = f"/v1/streams/project-{len(statuses)}/events"
        statuses.append(send_request(deployment, "POST", path, {"id": "1", "type": "note"}, timeout_s=5)[0])
        statuses.append(
            send_request(deployment, "GET", "/openapi.json" if len(statuses) > 30 else path, timeout_s=5)[0]
        )
    if statuses[-1] == 200:
        deployment.append_event("project-1", "2", "work.requested")
        time.sleep(2)
        flag_file.unlink(missing_ok=True)
        support.wait_until(lambda: deployment.read_data("project-1", support.SETTLED), 60)
    actual = (statuses[-1], len(provider.effects))

support.blackbox.finish(
    actual == (200, 1), f"(status of the last request, effects): expected (200, 1), actual {actual}"
)
