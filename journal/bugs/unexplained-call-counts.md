# Three unexplained counts

Earlier measurements left these open. None turned out to be a broken promise. The runs below used three nodes and a mock on one overloaded machine.

| Count | What a new run showed |
|---|---|
| 1,917 calls for 1,200 replies of 4 MB | 2,195 calls for 1,200 such replies. Each of the 663 obligations with more than one attempt had attempts from two nodes, and the 537 others had one. So leaders changed during the calls, and the new ones resent under the same keys |
| 218 to 300 arrivals in one second, at a limit of 200 | A mock read the kernel's receive time of each request (`SO_TIMESTAMPNS`). Among 9,002 requests, with one node killed, the busiest second had exactly 200 by those times, and 201 by the mock's own clock. The 218 was [a bug that is fixed](../provider-scheduling.md); the larger counts came from mocks that [stall](../fault-test-strength.md), and did not repeat |
| More doubts after a power loss than permits | Not run again. `CallRunner.handleReply` ends the permit before it submits the outcome, so slow commits add the answered calls to those in flight. docs/reference/scheduling.md states that bound |
