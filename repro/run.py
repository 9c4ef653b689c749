#!/usr/bin/env python3
"""Runs reproduction scripts against the build in the working directory, and prints one line for each.

A script that the README's known issues name must fail, and every other one must pass.
"""
import argparse
import os
import pathlib
import queue
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor

PORTS_PER_JOB = 200
TIMEOUT_S = 420
OPEN_BUG_RUN_COUNT = 3
VERDICTS = {0: "pass", 1: "fail"}
SCRIPT_DIRECTORY = pathlib.Path(__file__).resolve().parent


def read_names(path: pathlib.Path) -> set[str]:
    """Returns the names of scripts in a file. A copy of this directory has no such files."""
    names = set(re.findall(r"\b[a-z]+__\w+", path.read_text())) if path.exists() else set()
    for name in names:
        if not (SCRIPT_DIRECTORY / f"{name}.py").exists():
            parser.error(f"{path}: no script has the name {name}")
    return names


def run_script(script: pathlib.Path) -> bool:
    """Returns whether the script's verdict is the expected one."""
    port = free_ports.get()
    log_file = log_directory / f"{script.stem}.log"
    start_time = time.monotonic()
    environment = {
        "SURETY_JAVA_OPTS": "-XX:ActiveProcessorCount=4",
        **os.environ,
        "REPRO_PORT": str(port),
        "SURETY_CACHE_DIR": "",
        "PYTHONDONTWRITEBYTECODE": "1",
    }
    with log_file.open("wb") as log:
        child = subprocess.Popen(
            [sys.executable, str(script), *["--without-trigger"] * options.without_trigger],
            env=environment,
            stdin=subprocess.DEVNULL,
            stdout=log,
            stderr=subprocess.STDOUT,
            start_new_session=True,
        )
    try:
        child.wait(TIMEOUT_S)
    except subprocess.TimeoutExpired:
        os.killpg(child.pid, signal.SIGKILL)
        child.wait()
    free_ports.put(port)
    output = log_file.read_text(errors="replace").strip()
    # An uncaught exception of the script also exits with 1.
    is_script_error = child.returncode != 0 and f'File "{script}"' in output
    verdict = "error" if is_script_error else VERDICTS.get(child.returncode, "error")
    expected = "fail" if script.stem in open_bugs and not options.without_trigger else "pass"
    label = f"{verdict}, as expected" if verdict == expected else f"{verdict.upper()}, expected {expected}"
    last_line = output.rpartition("\n")[2][:300]
    print(f"{label}: {script.stem} ({time.monotonic() - start_time:.0f} s): {last_line}", flush=True)
    return verdict == expected


def check_script(script: pathlib.Path) -> bool:
    """An open bug may depend on timing, so one run that does not show it is no proof of a fix."""
    is_open = script.stem in open_bugs and not options.without_trigger
    return any(run_script(script) for _ in range(OPEN_BUG_RUN_COUNT if is_open else 1))


parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("patterns", nargs="*", default=[""], help="parts of script names; default: all scripts")
parser.add_argument("--listed", action="store_true", help="only the scripts of open bugs and of regressions.txt")
parser.add_argument("--jobs", type=int, default=max(1, (os.cpu_count() or 1) // 6))
parser.add_argument("--port", type=int, default=24000, help=f"first loopback port; each job uses {PORTS_PER_JOB}")
parser.add_argument("--without-trigger", action="store_true", help="omit each trigger, so that every script must pass")
options = parser.parse_args()
open_bugs = read_names(SCRIPT_DIRECTORY.parent / "README.md")
listed_names = open_bugs | read_names(SCRIPT_DIRECTORY / "regressions.txt")
scripts = [
    script
    for script in sorted(SCRIPT_DIRECTORY.glob("*__*.py"))
    if any(pattern in script.stem for pattern in options.patterns)
    and (script.stem in listed_names or not options.listed)
]
if not scripts:
    parser.error(f"no script matches patterns={options.patterns}")
subprocess.run(["bin/surety", "--version"], stdout=subprocess.DEVNULL, check=True)  # Builds a checkout once.
log_directory = pathlib.Path(tempfile.mkdtemp(prefix="repro-logs-"))
free_ports: queue.Queue[int] = queue.Queue()
for index in range(options.jobs):
    free_ports.put(options.port + index * PORTS_PER_JOB)
with ThreadPoolExecutor(options.jobs) as pool:
    results = list(pool.map(check_script, scripts))
if all(results):
    shutil.rmtree(log_directory)
else:
    print(f"logs: {log_directory}")
print(f"{results.count(True)} passed, {results.count(False)} failed")
sys.exit(not all(results))
