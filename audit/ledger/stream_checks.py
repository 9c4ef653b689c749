"""Checks appends, reads and tails against the final streams."""
import collections
import re

from ledger.history import History
from recording.record import AMBIGUOUS, RECORDED, SETTLED, compute_digest


class StreamChecks(History):
    def check_appends(self):
        stored, self.first_send_times, self.imports = {}, {}, {}
        for stream, records in self.records.items():
            for record in records:
                if record["event"]["type"] != "mark" and not record["event"]["source"].startswith("surety."):
                    self.expect(
                        "duplicate_event", (stream, record["event"]["id"]) not in stored, stream, record["offset"]
                    )
                    stored[stream, record["event"]["id"]] = record
        attempts = collections.defaultdict(list)
        for entry in self.requests["append"]:
            attempts[entry["stream"], entry["events"][0][0]].append(entry)
        explained = set()
        for (stream, _), entries in attempts.items():
            first = min(entries, key=lambda entry: entry["t0"])
            records = [stored.get((stream, event_id)) for event_id, _ in first["events"]]
            if first["expectation"] != "store":
                self.expect("refused_append_stored", not records[0], first)
                self.expect(
                    "bad_append_accepted",
                    first["status"] in (*AMBIGUOUS, 429, {"conflict": 409, "invalid": 400}[first["expectation"]]),
                    first,
                )
                continue
            explained.update((stream, event_id) for event_id, _ in first["events"])
            expected_offset = re.search(r"expected_offset=(\d+)", first["query"])
            offsets = [record and record["offset"] for record in records]
            self.expect(
                "partial_batch",
                not any(records) or all(records) and offsets == list(range(offsets[0], offsets[0] + len(offsets))),
                first,
                offsets,
            )
            for entry in entries:
                self.expect(
                    "unexpected_status",
                    entry["status"] in (0, 200, 429, 503)
                    or entry["status"] == 409
                    and expected_offset
                    and entry["expectation"] == "store",
                    entry,
                )
                if entry["status"] == 200:
                    self.expect("lost_event", entry["offsets"] == offsets, entry, offsets)
                elif (
                    entry["status"] == 409
                    and (match := re.search(r"next offset is (\d+)", entry["detail"]))
                    and expected_offset
                ):
                    self.expect(
                        "wrong_conflict",
                        self.lengths[stream].get_value(entry["t0"]) <= int(match[1]) != int(expected_offset[1]),
                        entry,
                    )
                    self.expect("repeat_refused", not records[0] or offsets[0] >= int(match[1]), entry, offsets)
            if all(records):
                self.expect(
                    "refused_append_stored",
                    any(entry["status"] in (200, *AMBIGUOUS) for entry in entries),
                    entries,
                )
                self.expect(
                    "changed_data",
                    [compute_digest(record["event"]["data"]) for record in records]
                    == [digest for _, digest in first["events"]],
                    first,
                )
                self.expect(
                    "append_before_known_end",
                    offsets[0] >= self.lengths[stream].get_value(first["t0"]),
                    first,
                    offsets,
                )
                if expected_offset:
                    self.expect("wrong_offset", offsets[0] == int(expected_offset[1]), first, offsets)
                if "import" in first["query"]:
                    self.imports.update({(stream, offset): True for offset in offsets})
        self.expect("event_without_append", not stored.keys() - explained, list(stored.keys() - explained)[:3])

    def check_reads(self):
        for entry in self.list_answers("read"):
            stream, end = entry["stream"], entry["end_offset"]
            self.expect(
                "stale_read", self.lengths[stream].get_value(entry["t0"]) <= end <= len(self.records[stream]), entry
            )
            start = entry["start"] if entry["start"] >= 0 else max(0, end + entry["start"])
            expected = [
                [offset, self.digests[stream][offset]]
                for offset in range(start, min(end, start + entry["limit"], len(self.records[stream])))
            ]
            self.expect(
                "wrong_records",
                entry["records"] == expected[: len(entry["records"])] and bool(expected) == bool(entry["records"]),
                entry,
            )
            self.expect(
                "wrong_next_offset", not expected or entry["next_offset"] == start + len(entry["records"]), entry
            )
        for kind in (
            "read",
            "status",
            "state",
            "obligation",
            "listing",
            "stream_listing",
            "feed",
            "tail",
            "bulk",
            "setting",
        ):
            for entry in self.requests[kind]:
                self.expect(
                    "unexpected_status",
                    entry["status"] in (0, 200, 429, 503) or self.is_rerun_ended_by_deploy(entry),
                    {name: entry[name] for name in entry if name not in ("items", "records")},
                )
        statuses = [(entry, entry["reply"]) for entry in self.list_answers("status")]
        for entry in self.list_answers("stream_listing"):
            names = [item["stream"] for item in entry["items"]]
            missing = [
                stream for stream in self.records if self.lengths[stream].get_value(entry["t0"]) and stream not in names
            ]
            self.expect("wrong_stream_listing", len(names) == len(set(names)) and not missing, missing)
            statuses += [(entry, item) for item in entry["items"]]
        open_counts = {}
        for stream, records in self.records.items():
            open_counts[stream] = [0]
            for record in records:
                open_counts[stream].append(
                    open_counts[stream][-1] + {RECORDED: 1, SETTLED: -1}.get(record["event"]["type"], 0)
                )
        for entry, status in statuses:
            stream, end = status["stream"], status["next_offset"]
            self.expect("stale_status", self.lengths[stream].get_value(entry["t0"]) <= end, status, entry["t0"])
            self.expect(
                "wrong_open_count", open_counts[stream][end : end + 1] == [status["open_obligation_count"]], status
            )
        tails = collections.defaultdict(list)
        for entry in self.requests["tail"]:
            tails[entry["name"], entry["stream"]] += entry["records"]
            is_in_fault = any(fault["t0"] < entry["t1"] < fault["t1"] + 12 for fault in self.requests["fault"])
            self.suspect(
                "tail_silent_or_closed",
                entry["status"] != 200 or is_in_fault or entry.get("end") not in ("closed", "TimeoutError"),
                {name: entry[name] for name in entry if name != "records"},
            )
        for (name, stream), records in tails.items():
            self.counts["ST8"] += len(records)
            self.expect(
                "wrong_tail",
                [record[:3] for record in records]
                == [[offset, digest, offset] for offset, digest in enumerate(self.digests[stream][: len(records)])],
                name,
            )
            self.expect(
                "incomplete_tail",
                len(records) == len(self.records[stream]) or not self.final["is_settled"],
                name,
                len(records),
                len(self.records[stream]),
            )

    def is_rerun_ended_by_deploy(self, entry):
        """Whether a rerun got 409 for two versions, each of which had started a worker."""
        match = re.match(r"Version (\d+) has replaced version (\d+) since the rerun began", entry.get("detail") or "")
        versions = {str(start["version"]) for start in self.requests["worker_start"] if start["t0"] < entry["t1"]}
        return entry["status"] == 409 and match and match[1] != match[2] and set(match.groups()) <= versions
