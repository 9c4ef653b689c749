# Can the runtime check a rebuild?

**Problem.** A rebuild for a new `stateVersion`, or of the events before a rerun's `--since`, [can restore an amount that the old code has charged](bugs/rerun-rebuild-restores-a-charged-amount.md). The next event charges it again.

**Result.** No exact check exists. A conservative one would catch the usual case, but it stops correct rebuilds that 0.4.0 documents, and it was not built. The user declares the fact with `REBUILD`, and the expected failure in `RerunStateTest` stays.

## Two executions that the runtime cannot tell apart

The events are a fee of 10 and an order. Version 2 then rebuilds the state, and gets a second order. Its code is the same in both executions: the price is 110, and the fee is held until the second order.

| | A | B |
|---|---|---|
| Version 1 | The price is 100. It adds the fee, and clears it | The price is 110. It clears the fee, and forgets to add it |
| Its state after each event | 10, 0 | 10, 0 |
| Its charge | 110 | 110 |
| The replay's discarded charge | 110 | 110 |
| The rebuilt state | 10 | 10 |
| The next charge | 120 | 120 |
| The fee is charged | **Twice** | Once: the rebuild has repaired the state |

Only the meaning of the first 110 differs, and that is in the code of version 1, of which a node has an opaque build id. So a rule that stops A stops B, whatever it records of events, states and outputs. With a price of 100 in version 2, the replay's charge differs from the stored one, again in both.

`RebuildAmbiguityTest` runs both pairs on a partition. The workers' results, the discarded outputs and the whole stores are equal. It covers `stateVersion`. A rerun replays the events before `--since` in the same way.

## Conservative checks

| Option | Why it lost |
|---|---|
| Park if a replayed event's outputs differ from the stored ones | It would catch the expected failure, but not A. It also parks unchanged code: a processor "need not be deterministic", and `REBUILD` restricts only its state, so a payload may contain the time or a price from a database. One change of a payload's format would park each older stream at every later rebuild |
| Compare only the number of outputs and their providers | It misses the plain case, where the same event records one charge in both versions. It also parks a correct rebuild by code that adds or drops an obligation |
| Park if the rebuilt state differs from the old one | A new `stateVersion` declares that it does, and a rerun exists to change it |
| Refuse every rebuild of a stream that has had an effect, unless overridden | It stops A and B alike. The override would repeat the declaration, after an outage of nearly every stream |

## The design of a comparison, if one is wanted

It needs a new declaration, that a processor's outputs also depend only on the events. That makes it a feature, which protects only those who choose it.

1. A worker reports a hash of each replayed event's obligations. The three SDKs discard them today. A node cannot get them by marking the events as `rerun`, because `isRebuilding()` would then be false.
2. The leader joins each event with its stored obligations, as `RerunScanner` does, and parks the stream at the first difference, before any new event runs. Emitted events and timers need a stored hash, which existing streams lack.
3. The operator accepts the difference, or deploys code that agrees. The old state is gone by then, so `MIGRATE` is no longer a remedy unless the rebuild writes to a second copy.

A rebuild that passes would prove that the new code could have produced the stream's outputs itself. A still passes.
