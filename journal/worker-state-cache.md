# What a host keeps in the worker

## Problem
The design has each host cache its state. But a leader includes a state of up to 2 KiB in every delivery, because it is in the checkpoint that
the leader has just read, and asking for it would add a round trip to each resume. A cached copy of such a state would never be read.

## Options
| Option | Cost |
|---|---|
| Cache every state | An estimated 320 bytes for each host and 160 for each key beyond the state, which the collector copies, for no hit |
| Cache only above 2 KiB | A state that was once large and has shrunk can still be omitted by the leader. It would need two deliveries for every batch |
| Cache above 2 KiB, or once the leader has omitted the state | One marker entry |

The third was chosen, by reasoning and without a measurement. The threshold is then only a hint, and the worker stays correct if the leader's
changes. A host with a small state takes no memory between deliveries, so `--idle-timeout` and `--memory-budget` affect only larger ones.

## A hung event
The thread of an event that timed out cannot be stopped, so the retry overlaps with it. Refusing to run the host until that thread ends would
make an operator's skip useless. Instead its context is closed, so that each call throws, its result is discarded, and its state leaves the cache.
