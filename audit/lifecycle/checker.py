"""Checks the record of a lifecycle run against the promises."""
from lifecycle.operator_checks import OperatorChecks
from lifecycle.span_checks import SpanChecks

REQUIRED_CHECKS = (
    "lost_event",
    "wrong_state",
    "reordered_sent_event",
    "erased_bytes",
    "unfinished_trim",
    "wrong_call_span",
)


class Checker(OperatorChecks, SpanChecks):
    def run_checks(self):
        for check in (
            self.check_steps,
            self.check_completeness,
            self.check_effects,
            self.check_appends,
            self.check_state_reads,
            self.check_reads,
            self.check_tails,
            self.check_feeds,
            self.check_restores,
            self.check_trims,
            self.check_erasures,
            self.check_rollouts,
            self.check_reruns,
            self.check_spans,
            self.check_processes,
        ):
            check()
        for name in REQUIRED_CHECKS:
            self.expect("empty_run", self.counts[name], name)
        return self
