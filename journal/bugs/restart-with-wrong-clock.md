# A restart with a wrong clock dated records ahead

- **Found by:** an earlier review (a model)
- **How it showed:** With one node down, records were dated by the later of the two clocks.
- **Cause:** A restart lost the last confirmed time, so nothing decided between them.
- **Fix:** The file `clock` has its offset from the kernel's monotonic clock. A reboot or a suspended machine still loses it: then two clocks disagree, and either can be the wrong one in a run that both nodes see alike.
- **Test:** `ClockSkewTest.ignoresAWrongClockAfterItsNodeRestartsWithAnotherNodeDown`.
- **Cost:** A small file, written when the offset changes by 100 ms.
