# A bulk resubmit reversed the order of a lane

- **Script.** `zones__bulk_resubmit_reverses_the_order_of_a_lane`
- **Found by** the zones tester (a model).
- **How it showed.** In 93 of 100 streams, the second effect preceded the first, whose lookup was still pending.
- **Cause.** A resubmit ignored the earlier obligations of its lane.
- **Fix.** An item is omitted as `behind_earlier` while its lane has an earlier obligation that is open, undecided or not selected. A page that starts within a stream reads that stream's earlier items again.
- **Not done, or wrong at first.** Carrying the blocked lanes in the page token would miss an obligation that is listed between two pages. No check is needed when the command is applied, since a free lane gains no earlier obligation. A resubmit by id is not checked.
- **Test.** `RestoreDecisionTest`: `bulkResubmitOmitsWorkBehindAnOpenObligationOfItsLane`, `bulkResubmitOmitsOnlyTheLaneOfAnUndecidedObligation`
- **Cost.** A page reads up to about 2,048 more records. Behind that many items that stay listed, the rest of the stream is omitted until they are dismissed.
