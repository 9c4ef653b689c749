"""Says which skips and parks the recorded deploys justify."""
import itertools

from ledger.history import STATE_VERSIONS, History
from recording.record import ACTION, parse_time


class DeployRules(History):
    def omit_other_rebuild_decisions(self, records, processor):
        return [
            record
            for record in records
            if record["event"]["type"] != ACTION
            or not record["event"]["data"]["action"].endswith("_rebuild")
            or record["event"]["data"].get("processor") == processor
        ]

    def has_replaced_declarer(self, stream, action):
        """Whether version 3 started after version 2, and version 4 has not run the stream since that start of 2."""
        time = parse_time(self.records[stream][action["offset"]]["committed_at"])
        starts = [(entry["version"], entry["t0"]) for entry in self.requests["worker_start"] if entry["t0"] < time]
        marks = (self.marks.get((stream, offset)) for offset in range(action["offset"]))
        highest_time = max(
            (mark["time"] for mark in marks if mark and mark["version"] == 4 and mark["time"] < time), default=0
        )
        return any(
            (first[0], second[0]) == (2, 3) and first[1] > highest_time - 30
            for first, second in itertools.combinations(starts, 2)
        )

    def has_cause_since_decision(self, records, time):
        """Whether a rerun or another stateVersion followed the last decision about a rebuild in records, if any."""
        for record in reversed(records):
            action = record["event"]["data"]["action"] if record["event"]["type"] == ACTION else ""
            if action == "rerun":
                return True
            if action.endswith("_rebuild"):
                # A worker that started up to 30 s before the decision may not have been registered yet.
                since = parse_time(record["committed_at"]) - 30
                starts = [entry for entry in self.requests["worker_start"] if entry["t0"] < time]
                starts = [entry for entry in starts if entry["t0"] < since][-1:] + [
                    entry for entry in starts if entry["t0"] >= since
                ]
                return len({STATE_VERSIONS[entry["version"]] for entry in starts}) > 1
        return True

    def has_rerun_after_skip(self, records):
        """Only a skipped event that a rerun puts back into the state can remove one of its keys."""
        actions = [record["event"]["data"]["action"] for record in records if record["event"]["type"] == ACTION]
        return "skip" in actions and "rerun" in actions[actions.index("skip") :]

    def has_rerun_after_rollback(self, records):
        """Whether one of records is a rerun, before which a worker started after a higher one."""
        for record in records:
            if record["event"]["type"] == ACTION and record["event"]["data"]["action"] == "rerun":
                time = parse_time(record["committed_at"])
                versions = [entry["version"] for entry in self.requests["worker_start"] if entry["t0"] < time]
                if versions != sorted(versions):
                    return True
        return False

    def has_rebuild_after_rollback(self, stream, time):
        """Whether, before time, a worker rebuilt the stateVersion that a higher one had run in the stream."""
        run_versions = {
            record["event"]["data"]["version"]
            for record in self.records[stream]
            if record["event"]["type"] in ("mark", "extra_mark") and parse_time(record["committed_at"]) <= time
        }
        versions = [entry["version"] for entry in self.requests["worker_start"] if entry["t0"] < time]
        return any(
            lower < higher
            and higher in run_versions
            and STATE_VERSIONS[higher] == STATE_VERSIONS[lower] != STATE_VERSIONS[other]
            for higher, other, lower in itertools.combinations(versions, 3)
        )

    def list_version_histories(self, time):
        """Returns the versions that had started, for each moment from 30 s before time, since a registration lags."""
        starts = [entry for entry in self.requests["worker_start"] if entry["t0"] < time]
        first_count = max(1, sum(entry["t0"] < time - 30 for entry in starts))
        return [[entry["version"] for entry in starts[:count]] for count in range(first_count, len(starts) + 1)]

    def is_type_rolled_back(self, time):
        """Whether the running version lacks the type "extra", and no version has reached a higher one with it."""
        return any(
            versions[-1] % 2 == 1
            and any(
                version % 2 == 0 and version > max(versions[index + 1 :]) for index, version in enumerate(versions[:-1])
            )
            for versions in self.list_version_histories(time)
        )

    def is_state_version_rolled_back(self, time):
        """Whether the running version has a lower stateVersion than an earlier one."""
        return any(
            STATE_VERSIONS[versions[-1]] < STATE_VERSIONS[max(versions)]
            for versions in self.list_version_histories(time)
        )

    def has_final_state_version(self, stream, head):
        """A rollback leaves the higher stateVersion in a stream that has had no event since."""
        expected = STATE_VERSIONS[self.final["version"]]
        if head["stateVersion"] <= expected:
            return head["stateVersion"] == expected
        starts = self.requests["worker_start"]
        last_index = max(index for index, entry in enumerate(starts) if STATE_VERSIONS[entry["version"]] > expected)
        return parse_time(self.records[stream][head["offset"]]["committed_at"]) < starts[last_index + 1]["t0"] + 30

    def has_retry_before_deploy(self, records, time):
        """Whether the last decision about a rebuild in records is a retry by rolled-back code, since replaced."""
        for record in reversed(records):
            action = record["event"]["data"]["action"] if record["event"]["type"] == ACTION else ""
            if action.endswith("_rebuild"):
                histories = self.list_version_histories(parse_time(record["committed_at"]))
                return action == "retry_rebuild" and any(
                    versions[-1] < max(versions) and versions[-1] < max(later[len(versions) - 1 :])
                    for versions in histories
                    for later in self.list_version_histories(time)[-1:]
                )
        return False
