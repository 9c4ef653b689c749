"""Checks the record of a ledger run against the promises."""
from ledger.effect_checks import EffectChecks
from ledger.operator_checks import OperatorChecks
from ledger.processor_checks import ProcessorChecks
from ledger.query_checks import QueryChecks
from ledger.stream_checks import StreamChecks


class Checker(StreamChecks, ProcessorChecks, EffectChecks, QueryChecks, OperatorChecks):
    def check_clocks(self):
        """Records may be dated by a wrong clock while another node is unreachable. That voids the checks on times."""
        last_seconds = [seconds[-1] for seconds in self.commit_seconds.values() if seconds]
        self.suspect("dated_by_wrong_clock", max(last_seconds) < self.final["t0"] + 60)

    def run_checks(self):
        for check in (
            self.index_streams,
            self.check_appends,
            self.check_reads,
            self.check_processors,
            self.check_effects,
            self.check_queries,
            self.check_decisions,
            self.check_settings,
            self.check_clocks,
            self.check_processes,
        ):
            check()
        return self
