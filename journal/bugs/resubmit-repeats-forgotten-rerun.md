# A resubmit after a restore repeated the work of a forgotten rerun

- **Found by** the operator tester (a model), from reading. Reproduced on the virtual clock, not on real processes.
- **How it showed:** The backup has a cancelled obligation. A rerun of its event takes effect, and the backup is restored. Another rerun is refused as `predates_restore`, so the operator resubmits the obligation, and the provider gets a second key.
- **Cause:** The copy's doubt covered only a forgotten copy with the same key. The mark that refuses the resubmit of a replaced obligation was lost with the rerun.
- **Fix:** If the original descends from a restored event and its outcome or an operator denies its effect, the copy ends as `outcome_unknown` without a call. A resubmit of that copy gets an unused key and no doubt, as after any such outcome.
- **Sibling:** At a provider with only an abort, each copy was aborted like its original, so no resubmit was sent within the key window. The second one now is.
- **Rejected without code:** Withholding only after a change of version, because the same version can rerun too. Giving a rerun the key of the copy, because its payload can differ.
- **Not fixed:** [The retry of a parked event by the same version](restored-original-repeats-forgotten-resubmit.md).
- **Tests:** `ForgottenRerunTest`, of which four cases failed without the fix. The simulated operator used to resubmit nothing that a forgotten rerun had replaced, and now leaves out only unknown outcomes.
  In seed 1000002182 it then waited for ever to cancel accepted work at a provider without an abort. It now accepts that refusal.
- **Cost:** Feature version 2. Such an obligation takes two resubmits, as it already did after its key window. A repeat of a forgotten resubmit ends as `outcome_unknown` too, where its key used to deduplicate it.

## What the first fix missed

It required a proof of absence in the restored history. Two testers (models) then showed these on real processes. Four more cases of `ForgottenRerunTest` failed before the second fix.

| Script | Cause | Fix |
|---|---|---|
| `restore__resubmit_after_repeated_cancel_repeats_forgotten_rerun`, `restore__resubmit_after_resolve_repeats_forgotten_rerun` | The original was open in the backup, so only the forgotten history had the proof. The operator's finding was true of the original's key | Any denial withholds the copy, unless the original was itself withheld since the restore |
| `restore__resubmit_after_second_restore_repeats_forgotten_copy` | An unknown outcome from an earlier restore counted as checked since the last one, and its copy's key has the recovery count. The first fix made that old fault reachable in this scenario | An outcome from before the last recovery withholds the copy |

An outcome's record now stores the recovery count at which it was written. Comparing its time with that of the recovery was tried first, and withheld needlessly in 12 of 400 seeds, whose clocks had stepped back.

The resubmit of an unresolved `outcome_unknown` from after the last recovery is still sent. The manual says that it can duplicate the effect.
