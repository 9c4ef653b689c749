# Failing lookups block the resends after a restore

- **Script:** `restore__failing_lookups_block_resends`. **Found by** the second tester of the restore fixes (a model).
- **How it showed:** With lookups that answer 503 and a rate limit, none of 100 restored charges was resent in 170 s. A regression of [the lookup before the first resend](keyed-charge-after-forgotten-rejection-reuses-key.md); 0.2.0 passes.
- **Cause:** Inferred from the counts: the first lookups open the circuit breaker, whose probes, up to 5 s apart, go to every lane's lookup before any send.
- **Fix:** That lookup is removed, because [a found effect proves nothing about the forgotten outcome](found-effect-after-forgotten-unknown-reuses-key.md). The script's 100 charges take 3 s.
- **Test:** `ForgottenHistoryTest.resendNeedsNoLookup`.
- **Cost:** None beyond that of the other fix.
