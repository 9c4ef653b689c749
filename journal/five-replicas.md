# Five replicas

With three replicas on five nodes, two dead machines stopped every partition that both held, until one returned. The consensus core already took any number of voters.
The placement, the seal of the disk check and, as it turned out, the stored floor did not.

## The seal

A seal is a token that a stopping replica leaves with peers, so that its disk can prove itself after a reboot while another voter is down. A copy of that disk has the same seal, so it must be usable once.

| Option | Result |
|---|---|
| One holder, as before | With five voters, the replica and one peer are no majority, so no seal was left. A reboot beside a dead voter then waited for that voter |
| Every reachable peer, and any majority confirms | Two copies prove themselves with disjoint pairs of peers. Not built |
| Exactly two peers, and any majority confirms | Safe only while the voters stay. After a shrink to three, each holder alone is a majority with the replica. `sealIsUsedOnceAlthoughTheGroupHasShrunk` shows it, as the mutant `ANY_QUORUM_CONFIRMS_A_SEAL` |
| **Exactly two peers, which the disk names, and both confirm** | Chosen |

The holders are a minimal quorum, so the same code covers four voters and a change of voters. Their ids are only stored and never sent, so the messages are those of 0.3.0.
The price: a seal replaces the witness, so a replica that stopped beside a dead voter cannot prove itself if one of its two holders dies as well.

## The floor that no log reaches

The consensus simulation got seeds with seven machines, mostly five voters, and two faulty disks at once. The guess was that the rest of the check was generic, because every rule counts majorities.
Two of the first 3,000 seeds (200,001,407 and 200,001,452) never recovered. One voter had lost its disk, and stored as its floor an entry that only the leader had. Then the leader lost its disk.
Every voter waited for that entry, which was never committed. With three voters that wait is right, since two lost disks can have held a committed entry.

| Option | Result |
|---|---|
| Never pass a floor on | Three voters would silently lose entries after a second lost disk. Not built |
| Drop it if a majority is provably complete | Stuck if a third voter has merely rebooted. Not built |
| **Drop it if the faulty disks are no majority, and count at least two** | Chosen. That the entry is gone proves a second fault, even an image that looks intact. So three voters wait as before. If the possibly old disks make a majority, the start is recorded like a reboot of most nodes |

Afterwards 26,000 seeds from 200,000,000 had no violation, with 20,813 second disk faults and 15,404 changes of voters.

## Changing the count

A move adds or removes one voter, so a destination copies one replica at a time and the existing moves needed no new step. Four voters tolerate no more than three, and beside a stopped voter they need all three that run.
So a group gets its fourth only while all of its voters run.

The planner used to skip a group with more than three voters, taking it for one in the middle of a change. With counts from three to five that inference fails: a redirected move can leave a real fourth voter.
From feature version 3 it treats whatever voters the leader reports as the group's, and removes a surplus.

`--replicas` decides the first voters of the metadata group, so nodes that disagreed could form two groups. Each node reports its option, and none opens the group until all agree.
Creating it with three voters and growing it would have avoided that, but a new cluster would be ready before it survives two failures.

## Measurements

One run each, on 12 cores of a machine that other work shared.

`surety bench two-node-kill`: the p99 to resume was 644 ms and the maximum 646 ms. While three nodes served, the append p99 was 191 ms. The repair took 10.6 s, with an append p99 of 167 ms.

`surety bench throughput --keys uniform --nodes 5 --rate 5000 --seconds 15 --streams 20000` gave 915 events for each CPU second with three replicas, and 834 with five. The append p50 was 46 and 113 ms.
The load average was about 100, and the runs were too short to warm up, so the cost on idle machines is not known.

`surety chaos` had no violation in three runs: five replicas in three zones with lost and old disks (22,881 acknowledged events), three replicas with three lost zones (74,436), and five nodes through restores, images and reboots (58,384).

## An independent test

A model tester that wrote none of this ran `repro/wait_history.py` with `FAULT_SEED` 1 and 2, at a load average of about 200 on 32 cores. Neither run had a violation:
32,753 events, 131,418 effects, 37,186 completed waits, 29,474 state reads and 407 kept timers. Its provider has idempotency keys, and no node is paused or cut off in it.
