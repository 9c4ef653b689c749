# An outage of the archive kept every lane in memory

Script: `limits__archive_outage_leaks_lanes_until_heap_is_full`.

- **Found by** the tester of limits (a model).
- **How it showed.** The heap grew by 350 bytes for each obligation until the node exited.
- **Cause.** A lane's wait for the archive held on to it after its eviction.
- **Fix.** `LaneCache.removeLane` cancels the wait. A cancelled wait does not end the barrier's stall, or each one would allow another second of reservations.
- **Test.** `LaneCacheTest.evictedLanesLeaveNoWaiterDuringAnOutageOfTheArchive`.
- **Cost.** One reference in each lane.
