# Timers of imported events

## The problem
An imported subscription was never invoiced: the import discarded its timer without a word, and nothing listed timers.

## Options
| Design | Why it lost or won |
|---|---|
| Keep every timer | A history has no record of its firings. A timer from two years ago would fire at once, and set the next, so that 24 months are invoiced again |
| Keep the future ones, and count `setTimer` calls for the rest | A timer that is set 24 times and then cancelled would count 24 times |
| **Store the timers that are not set, by name, in a table that never fires** | The count is what would have been pending, and they can be listed. Built |

The first import of an event decides, so a user who reads "1 timer was discarded" cannot repeat it with `--keep-timers`. Letting that repeat set the timers was rejected:
an imported event that is not processed yet could still cancel one. `surety timers restore` is explicit, and refuses a processor that is behind.

A worker has to report an imported event's timers even if they are not kept. One of 0.3.0 does not, so its result for an event that keeps timers counts as a failure.

## Measured
`journal/experiments/waits/run.sh DISTRIBUTION large`, once, on a shared machine.

| | Time |
|---|---|
| An import of 200,000 events with a timer each, kept and discarded | 6.7 s, 6.6 s |
| A page of 100 | 4 to 31 ms |
| `surety timers list` of 200,000 | 4.2 s |
| `surety timers restore` of 200,000 | 16 s |
