#!/usr/bin/env python3
"""An installation gets its start-up cache with `surety node --prepare`. Another release is then unpacked over it. As tar
does, it gives the jars their build time, which is before the cache was built. The check imitates that by changing only the
jars' modification times. `surety node --prepare` runs again, as the manual requires after an upgrade.

Expected: a node then starts with the cache. Without the trigger, the jars' time is after the cache's.
The training cluster of `--prepare` chooses its own loopback ports.
"""
import os
import pathlib
import shutil
import subprocess
import tempfile
import time

import manual_support  # adds lib/ to the module path
import scenario
import support


def prepare_cache() -> int:
    return subprocess.run([launcher, "node", "--prepare"], capture_output=True).returncode


def count_cached_classes() -> int:
    environment = {**os.environ, "SURETY_JAVA_OPTS": "-Xlog:class+load:stdout"}
    output = subprocess.run([launcher, "node", "--help"], env=environment, capture_output=True, text=True).stdout
    return sum("dev.surety" in line and "shared objects file" in line for line in output.splitlines())


scenario.prepare_check()
with tempfile.TemporaryDirectory(prefix="repro-") as directory:
    home = pathlib.Path(directory, "surety")
    for name in ("bin", "lib", "examples"):
        shutil.copytree(
            f"{support.get_distribution_directory()}/{name}", home / name, ignore=shutil.ignore_patterns("*.aot")
        )
    launcher = str(home / "bin/surety")
    scenario.require_precondition(prepare_cache() == 0 and count_cached_classes(), "the first cache is built and used")
    time.sleep(2)
    build_time = (home / "lib/node.aot").stat().st_mtime - 10 if scenario.HAS_TRIGGER else time.time()
    for jar_file in home.glob("lib/surety-*.jar"):
        os.utime(jar_file, (build_time, build_time))
    exit_status = prepare_cache()
    class_count = count_cached_classes()
scenario.finish_check(
    exit_status == 0 and class_count > 0,
    "expected classes from the cache after the second --prepare, "
    f"actual exit_status={exit_status} cached_classes={class_count}",
    {},
)
