# A rerun with a long list parked the next deploy

`repro/repairs__rerun_with_a_long_list_parks_the_next_deploy.py`, from the tester of the repairs (a model). 0.4.0 does not have it.

**How it showed.** A rerun corrected a total beside an unchanged list of 4,200 ids, and the next version parked as `state_rebuilt`.

**Cause.** The fix for dropped list elements counted two hashes for each element against the bound of 8,192, above which any change is a loss.

**Fix.** Elements that do not fit within 8,192 hashes are stored as one digest for each array's path, and the total bound is 16,384. The rebuilt state is compared with both forms, so a list may grow past the bound.

**Test.** `DroppedStateTest.longListParksOnlyIfItHasLostAnElement`.

**Cost.** Up to twice as many stored hashes, and a state of up to 1 MiB is parsed whole before and after a rebuild. An element that a rebuild adds to a list with a digest still parks the next build.
