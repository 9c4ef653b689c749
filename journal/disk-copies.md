# Copies of data directories

## The problem
Copy three stopped nodes, run on, and start the copies: the cluster was ready at once and repeated every keyless effect, and every charge older than
`key_retention`. The disk check compares replicas, and the copies agreed. A copy from when a node was alone also acknowledged events, and set them aside when a peer returned.

## Detecting a copy
| Signal | Misses, or wrongly accuses |
|---|---|
| The path, or the device number | Misses a copy at the same path. The device number can change at a reboot |
| The inode and birth time of a fixed file | Misses `cp -a` over the old directory, which writes into the existing inode, and `rsync`, which skips an unchanged file |
| The change time | Accuses `chown -R`, which Kubernetes can run at each start of a pod |
| **A file that contains its own inode and birth time, and is replaced regularly** | Chosen. Misses block-level images |
| **A log that ends before its witness** | Also used. Finds images and lost last writes, until a reboot |

A directory without a marker is an upgrade, unless its log says that it had one. Its witness is named after the path and the last segment's salt,
so the usual backup from just before an upgrade is found too, on the same kernel. Release 0.1.0 stored its lock file's inode, but using that would turn
every upgrade that also moves the files into a restore.

A copy over the old directory leaves later log segments behind a gap. That counted as damage on all three nodes; in a copy they are now set aside.
The database of a copy is rebuilt from its snapshot and log, because a copy of a running node can have a database that is ahead of every log.

## Starting as a restore
The forced recovery could not be reused: it needs every node to restart with an option, and with copies on two of three the third may still run. Instead
each group's disk check names the copied disks if they are a majority, the metadata group commits their ids with a higher recovery count, and the group stays in
quarantine until *every* voter's node has stored that. Waiting only for the replica's own node would let the third node lead, and send, before it knows.
Ids are compared instead of counts because a copy's count is old.

The metadata group cannot wait for itself. It passes, but keeps counting as a copy until the restore is committed, so a crash cannot skip it.

A restore does not move the term to the next multiple of 2^32: its own participants would take that for a recovery that they missed. A replaced disk is
recognized by its id.

## What a provider's answer proves afterwards
The assumed attempt starts at the restore, so that it lapses late enough. But the forgotten one can be as old as the backup, and a provider that has pruned
it answers `absent` or `aborted`. So the attempt also has a retention end, measured from the earliest possible time.

That time was wrong for timers. A timer that fired again got the current time, so its obligation got a fresh key window. And every tick of a recurring
timer inherited the doubt for ever. A fired timer now carries the earliest time at which it can have fired before. Each step of a chain adds the *previous*
step's delay, since "next midnight" can have been a minute away the first time.

## What the simulation found
Two seeds in fifteen cut every log at a random index, wait for up to 1.5 retentions, and run a second period of faults against providers that prune.

| Finding | Fix |
|---|---|
| Duplicates in 18 of 1,067 restores, mostly where the restore forgot a prepared handle and a lookup without it answered `absent` | Such an answer does not count |
| Lanes that never settled: ignoring `absent` also dropped its effect on an accepted obligation | Only the attempts are kept as they were |
| A lane of doubts without evidence was watched for up to 10 minutes *each* | The next head continues the watch |
| 5 wrong results in 4,000 restores, all in scenarios with clock errors of up to 45 s and a `doubt_timeout` of 60 s | Half of it is now a margin, as for keys. No clock survives a restore, so a larger error remains an assumption, and those scenarios' providers prune only after 180 s |

Seed 29947 was the checker's mistake: it forbade `outcome_unknown` for pending work even if that was aborted after the retention.

A unit test then hung: the leader still took the ignored `absent` for progress, and repeated the lookup without backoff. It now applies the same rule as the state machine.
A mutant hung too, on a real fault: for a timer due soon after the restore, the assumed attempt could lapse while its key window was open. The leader then proposed
a send that the state machine refused, without end. The attempt now starts no earlier than its window.

## A node that was alone
Its disk cannot know whether the cluster grew. The witness can, and so can an operator; without either it waits, unless it has no peer port. An image can still
run alone undetected, so each start of a sole voter commits a random id. Two histories in which neither has the other's last id never replace each other.
Without that, the restore's higher metadata version would have replaced the real cluster's.
