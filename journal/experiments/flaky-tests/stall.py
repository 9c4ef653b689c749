#!/usr/bin/env python3
"""Runs a command and suspends its process tree for 1-2 s at random intervals.

Usage: stall.py MEAN_INTERVAL_SECONDS COMMAND...

STALL_SHARE (default 1) is the probability that a stall includes a given process.
STALL_SCALE (default 1) multiplies the duration of each stall.
"""
import glob
import os
import random
import signal
import subprocess
import sys
import time


def list_process_tree(pid: int) -> list[int]:
    pids = [pid]
    for path in glob.glob(f"/proc/{pid}/task/*/children"):
        try:
            with open(path) as children:
                for child in children.read().split():
                    pids += list_process_tree(int(child))
        except OSError:
            pass  # The thread has exited.
    return pids


def suspend_process(pid: int) -> bool:
    """Returns False if the process has exited or a test has suspended it."""
    try:
        with open(f"/proc/{pid}/stat") as stat:
            if stat.read().rsplit(")", 1)[1].split()[0] == "T":
                return False
        os.kill(pid, signal.SIGSTOP)
        return True
    except OSError:
        return False


mean_interval = float(sys.argv[1])
stall_share = float(os.environ.get("STALL_SHARE", "1"))
stall_scale = float(os.environ.get("STALL_SCALE", "1"))
command = subprocess.Popen(sys.argv[2:])
stall_count = 0
while True:
    try:
        command.wait(random.uniform(0.1, 1.9) * mean_interval)
        break
    except subprocess.TimeoutExpired:
        suspended_pids = [
            pid
            for pid in list_process_tree(command.pid)
            if random.random() < stall_share and suspend_process(pid)
        ]
        time.sleep(stall_scale * random.uniform(1, 2))
        for pid in suspended_pids:
            try:
                os.kill(pid, signal.SIGCONT)
            except ProcessLookupError:
                pass
        stall_count += 1
print(f"stall_count={stall_count} exit_code={command.returncode}")
sys.exit(command.returncode)
