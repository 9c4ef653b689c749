# A spill waits six seconds for a hung disk (no bug)

- **Found by** a tester (a model), once: a spill blocked its event loop for 6 to 12 s. The source was read; the run was not repeated.
- **Cause:** that is the bound of [the fix](spill-blocks-event-loop-on-hung-disk.md). The wait ends at the first poll, one a second, after a log write has hung for 5 s. That write can start later than the spill.
- **Why it stays:** an entry that is given up is applied again from its start, so a shorter bound could keep a slow disk from ever finishing it. The node's leaders do not wait for the bound:
  a blocked loop sends no heartbeats, so its followers elect after 1 s.
- **Promises:** none is broken. A disk fault may cost time, and a node with a slow disk is promised only to lose its leaders. The Java client leaves a silent node after 400 ms, and no page bounds the latency of `/health/live`.
  The floor of 5 s is that of the `gray-failure` benchmark, whose entries are too small to spill.
