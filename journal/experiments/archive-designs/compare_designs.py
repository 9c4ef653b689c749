#!/usr/bin/env python3
"""Models what five ways to gate effects on an archive cost. Prints a Markdown table for each PUT time.

Three nodes, Poisson arrivals at Balsa's rate, and half of the events with one effect on an idle lane.
The hot lane is a separate closed loop. Times are in seconds. The model has no queueing for CPU or permits.
"""

import bisect
import math
import random

NODE_COUNT = 3
EVENTS_PER_SECOND = 417
DURATION = 600
COMMIT_TIME = 0.002
PROCESSING_TIME = 0.001
CALL_TIME = 0.001
RESERVATION_WINDOW = 256


class Uploader:
    """One upload in flight. Starts are `spacing` apart on request, and otherwise one second."""

    def __init__(self, put_time: float, spacing: float, generator: random.Random) -> None:
        self.put_time, self.spacing, self.generator = put_time, spacing, generator
        self.starts, self.ends = [-1.0], [-1.0]

    def sample_put_time(self) -> float:
        return self.put_time * self.generator.lognormvariate(0, 0.25)

    def start_upload(self, time: float) -> None:
        self.starts.append(time)
        self.ends.append(time + self.sample_put_time())

    def advance_to(self, time: float) -> None:
        while self.starts[-1] + 1 < time:
            self.start_upload(max(self.starts[-1] + 1, self.ends[-1]))

    def request_upload(self, time: float) -> float:
        """Returns when an entry that commits at `time` is archived."""
        self.advance_to(time)
        if self.starts[-1] < time:
            self.start_upload(max(time, self.starts[-1] + self.spacing, self.ends[-1]))
        return self.find_archive_time(time)

    def find_archive_time(self, time: float) -> float:
        return self.ends[bisect.bisect_left(self.starts, time)]


def get_percentile_ms(values: list[float], percent: int) -> str:
    return f"{1000 * sorted(values)[len(values) * percent // 100]:.0f}"


def model_node(design: str, put_time: float) -> list[str]:
    generator = random.Random(1)
    uploader = Uploader(put_time, 0 if design == "acknowledgement" else 0.1, generator)
    appends, effects, sends, unrecorded_time, intent_count = [], [], [], 0.0, 0
    commits = []
    time = 0.0
    while time < DURATION:
        time += generator.expovariate(EVENTS_PER_SECOND / NODE_COUNT)
        committed = time + COMMIT_TIME
        acknowledged = uploader.request_upload(committed) if design == "acknowledgement" else committed
        appends.append(acknowledged - time)
        commits.append((committed, acknowledged))
        if generator.random() < 0.5:
            continue
        recorded = committed + PROCESSING_TIME + COMMIT_TIME
        sent = recorded
        if design in ("attempt", "acknowledgement"):
            sent = uploader.request_upload(recorded)
        elif design == "reservation":
            sent = uploader.request_upload(recorded) + COMMIT_TIME
        elif design == "intent":
            sent = recorded + uploader.sample_put_time()
            intent_count += 1
        effects.append(sent + CALL_TIME - time)
        sends.append((recorded, sent))
    uploader.advance_to(DURATION + 3)
    # The time for which an item is exposed, summed and divided by the duration, is the mean count at a disaster.
    for recorded, sent in sends:
        unrecorded_time += max(0.0, uploader.find_archive_time(recorded) - sent)
    lost_time = sum(max(0.0, uploader.find_archive_time(commit) - reply) for commit, reply in commits)
    return [
        get_percentile_ms(appends, 99),
        get_percentile_ms(effects, 50),
        get_percentile_ms(effects, 99),
        f"{NODE_COUNT * (len(uploader.starts) + intent_count) / DURATION:.0f}",
        f"{NODE_COUNT * unrecorded_time / DURATION:.0f}",
        f"{NODE_COUNT * lost_time / DURATION:.0f}",
    ]


def model_hot_lane(design: str, put_time: float) -> float:
    """Returns the sends a second of one lane with a backlog, at a provider with keys."""
    uploader = Uploader(put_time, 0 if design == "acknowledgement" else 0.1, random.Random(1))
    time, send_count, reserved_count, next_reservation = 0.0, 0, 0, -math.inf
    while time < DURATION:
        time += COMMIT_TIME
        if design in ("attempt", "acknowledgement"):
            time = uploader.request_upload(time)
        elif design == "intent":
            time += uploader.sample_put_time()
        elif design == "reservation":
            if reserved_count == 0:
                time = max(time, next_reservation)
                reserved_count = RESERVATION_WINDOW // 2
                next_reservation = uploader.request_upload(time)
            reserved_count -= 1
        time += CALL_TIME
        send_count += 1
    return send_count / DURATION


def print_table(put_time: float) -> None:
    print(f"| A PUT takes {1000 * put_time:.0f} ms | Append p99 | Effect p50 | Effect p99 | PUTs/s |", end="")
    print(" Effects missing from the log | Lost appends | Hot lane, sends/s |\n" + "|---" * 8 + "|")
    for design in ("none", "reservation", "attempt", "acknowledgement", "intent"):
        cells = [design, *model_node(design, put_time), f"{model_hot_lane(design, put_time):.0f}"]
        print("| " + " | ".join(cells) + " |")
    print()


if __name__ == "__main__":
    print_table(0.05)
    print_table(0.15)
