#!/usr/bin/env python3
"""A hung mount with the secrets of 100 accounts stops another provider, whose secret is on a healthy disk.

1. Provider "chat" has 100 accounts with a secret file each, and no obligation. Their directory hangs.
2. After 20 s, an event records an obligation for provider "mail", whose secret file is in another directory.

Expected: the obligation takes effect within 20 s.
Without the trigger, "chat" has 10 accounts, whose directory hangs too.
"""
import os
import subprocess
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
  while (strstr(path, "/secret-mount/") && !access(getenv("HANG_FLAG_FILE"), F_OK)) usleep(100000);
  return ((int (*)(const char *, int, ...)) dlsym(RTLD_NEXT, "open64"))(path, flags, mode);
}
int open(const char *, int, ...) __attribute__((alias("open64")));
"""

with support.create_deployment() as deployment:
    library, mail_secret, flag_file, mount = (
        deployment.directory / name for name in ("fault.so", "mail-secret", "hang", "secret-mount")
    )
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-x", "c", "-", "-o", str(library), "-ldl"], input=FAULT_SOURCE.encode(), check=True
    )
    mount.mkdir()
    names = [f"account-{index}" for index in range(100 if crashes_support.HAS_TRIGGER else 10)]
    for file in [mail_secret, *(mount / name for name in names)]:
        file.write_text(file.name)
    os.environ.update(LD_PRELOAD=str(library), HANG_FLAG_FILE=str(flag_file))
    provider = support.ScriptedProvider()
    crashes_support.start_nodes(
        deployment,
        {
            "mail": provider.get_configuration(token=f"file:{mail_secret}"),
            "chat": provider.get_configuration(accounts={name: {"token": f"file:{mount / name}"} for name in names}),
        },
    )
    crashes_support.start_processor(deployment, 'context.recordObligation(Obligation.of("mail", "user", 1));')
    flag_file.touch()
    time.sleep(20)
    deployment.append_event("project-1", "1", "work.requested")
    support.wait_until(lambda: provider.effects, 20)
    print(send_request(deployment, "GET", "/v1/obligations")[1])

support.blackbox.finish(len(provider.effects) == 1, f"effects at mail: expected 1, actual {len(provider.effects)}")
