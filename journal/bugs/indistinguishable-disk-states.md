# Two known bugs that no decision of a node can fix

They come from the journal's own audits (models), as numbers 2 and 21 of the known bugs. A second model checked both arguments, and rewrote the second. Nothing was run.
guarantees.md states each assumption. Number 22 is [open](node-does-not-start-while-disk-stays-full.md).

## A node that was once alone starts from an image of that time

It acknowledges appends that its cluster never gets. Take two runs: (a) a single node lost power; (b) a block-level image starts on a rebooted machine with its old command line, and no member reaches it.
Disk, marker, witness, options and network input are equal, because whatever the growth could record lies outside the image. Waiting in (b) means that no single node ever restarts unattended.
Any difference is used: a witness, a copied marker, a listed peer, a peer that dials. When the histories meet, neither replaces the other.

## With one node down, a power loss of a second stops their partitions

Node a is down for any length of time, and b and c run until c stops hearing from b.

1. b has lost power, and restarts beside c.
2. c is cut off, and a returns. a and b are a connected majority with intact disks, so they must commit. Then a goes down, and b restarts beside c from a block-level image of the moment when c was cut off.

b's disk and all that c has received are the same in both. Continuing in 2 loses acknowledged events after one bad disk. So a protocol can have only two of these: progress in 1, progress of a and b in 2, and safety with one old disk.

Removing a dead node from the voters would give the first and the third. It only moves the outage to two intact nodes, and from a power loss to any failure of c. A spare node does remove the outage, once it has replaced a.
