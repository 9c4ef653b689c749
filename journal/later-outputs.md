# When a rerun is safe

**Problem.** A rerun inferred that an event had had no effect from that event's own obligations, emitted events and timers. Each round of testing found another way in which an event acts through the state: a later duplicate is charged instead, or a declined amount joins the next invoice.

## The rule

A rerun is refused as `later_output` if its processor has any output for this event or a later one that is not provably without effect. Nothing infers which outputs depend on the event. The operator can override the refusal by name, and the stream records that.

An obligation is provably without effect if its absence is proven, nobody has followed up its outcome, and no other processor that has received the outcome has a state or a later output. The rule asks for a state as well as for an output, because a rerun does not rebuild that processor, so it can act at any later time.

| Option | Why it lost |
|---|---|
| Compare the outputs of the rebuild with the stored ones | A fix changes payloads on purpose, so every undo would be refused |
| Have workers report which calls changed state | It needs three SDKs, and still infers a dependency |
| An index of the outputs that may have an effect | A write for each obligation and outcome, for a command that is rare |
| Search in the applier | A stream can have 50 million records |

The leader therefore searches backwards, in pages, and keeps its progress in the page token (`LaterOutputs`). The mark stores where the search began. The applier compares that with the positions of each processor's latest outputs, which a commit writes into its checkpoint (`OutputChecks`). That is conservative: the resubmit of an earlier obligation also voids a pending rerun, with a `skip_rerun` record.

## What the rule alone missed

Writing the simulation's processors (`InvoicingProcessors`) showed two more cases.

**The outcome of a later obligation.** Event 1 is skipped, and its duplicate, event 2, is cancelled. The rerun charges at event 1, and records nothing for event 2. The outcome of event 2 was not replaced, so the processor retried it. Now a rerun replaces the old obligations even if it records none. If the request leaves event 2 out, event 1 is refused.

That leaves a window. If a request is interrupted, or another version ends the rerun, between those two events, the outcome is delivered. The manual says to repeat the request before the resume. Closing it would take one commit for all events of a stream.

Another processor could use the same window without any interruption. It now [waits until the rerun has ended](bugs/receiver-repeats-work-during-a-rerun.md).

**The rebuild itself.** In seed 1024000066 of the first version of the workload, the fixed code took a carried amount at another event than the old code had. The rebuilt state then carried it twice, although no rerun recorded anything. The first conclusion was that no rule about reruns can prevent that, and the workload was changed so that its versions agreed. That was wrong: [a refusal does](bugs/rerun-rebuild-restores-a-charged-amount.md).

## Runs

The existing workloads pass the override, so that they rerun as much as before. The seeds from 1024000000 do not override `later_output`, and check that no order is charged twice. 500 of them recorded 438 obligations in reruns, without a violation. So did 500 seeds from 1000000000 with 4,391, and 400 from 70000000 had no violation either.
