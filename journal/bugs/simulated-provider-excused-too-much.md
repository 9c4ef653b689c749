# The simulated provider excused too much

A second reader (a model) found these four gaps. Closing them found no bug in the product.

| Gap | Now |
|---|---|
| `mayHaveLapsed` measured the age of the obligation, so it excused `declined` for an old one with a recent send. A scenario that allows large clock steps excused every abort | It adds the age of the last send, the clocks' present disagreement and twice the largest error that a majority has had in this run. The sum must reach three quarters of `doubt_timeout`, which with the usual clocks takes a disagreement of over half of it |
| No keyless job was acknowledged | An eighth of the keys under `abort` without keys or a lookup are, in the seeds without a restore. Once the log has that reply, the lapse excuses no abort. The mutant `ABORT_ACKNOWLEDGED_JOB` shows it |
| `canResolveDoubt` excused each restored doubt under a keyless abort | Only if it may lack its handle |
| `isForgotten` lengthened the retention by the largest step that the scenario allows | By the largest that its clocks can have made so far, less the step that the guarantees assume. The rest has to stay, since larger steps are outside the promise |

No random draw was added for other keys, so the pinned seeds with a restore, such as 50022, keep their jobs. Seeds 0 to 12,999 pass.
