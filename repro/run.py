#!/usr/bin/env python3
"""Runs reproduction scripts against the build in the working directory, and prints one line for each."""
import argparse
import os
import pathlib
import queue
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor

PORTS_PER_JOB = 200
TIMEOUT_S = 420
VERDICTS = {0: "pass", 1: "FAIL"}
SCRIPT_DIRECTORY = pathlib.Path(__file__).resolve().parent


def run_script(script: pathlib.Path) -> bool:
    """Returns whether the script has passed."""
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
    verdict = "ERROR" if is_script_error else VERDICTS.get(child.returncode, "ERROR")
    last_line = output.rpartition("\n")[2][:300]
    print(f"{verdict}: {script.stem} ({time.monotonic() - start_time:.0f} s): {last_line}", flush=True)
    return verdict == "pass"


parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("patterns", nargs="*", default=[""], help="parts of script names; default: all scripts")
parser.add_argument("--jobs", type=int, default=max(1, (os.cpu_count() or 1) // 6))
parser.add_argument("--port", type=int, default=24000, help=f"first loopback port; each job uses {PORTS_PER_JOB}")
parser.add_argument("--without-trigger", action="store_true", help="omit each trigger, so that every script must pass")
options = parser.parse_args()
scripts = [
    script
    for script in sorted(SCRIPT_DIRECTORY.glob("*__*.py"))
    if any(pattern in script.stem for pattern in options.patterns)
]
if not scripts:
    parser.error(f"no script matches patterns={options.patterns}")
subprocess.run(["bin/surety", "--version"], stdout=subprocess.DEVNULL, check=True)  # Builds a checkout once.
log_directory = pathlib.Path(tempfile.mkdtemp(prefix="repro-logs-"))
free_ports: queue.Queue[int] = queue.Queue()
for index in range(options.jobs):
    free_ports.put(options.port + index * PORTS_PER_JOB)
with ThreadPoolExecutor(options.jobs) as pool:
    results = list(pool.map(run_script, scripts))
if all(results):
    shutil.rmtree(log_directory)
else:
    print(f"logs: {log_directory}")
print(f"{results.count(True)} passed, {results.count(False)} failed")
sys.exit(not all(results))
