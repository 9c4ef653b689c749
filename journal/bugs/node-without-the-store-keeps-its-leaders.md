# A node that could not reach the archive kept its leaders

- **Script:** `leads__node_without_the_store_keeps_its_leaders`. **Found by** a tester of 0.4.0 (a model).
- **Symptom:** the store answered 403 to one node of three. It stayed ready, and the effects of its partitions stopped until an operator acted.
- **Cause:** no rule of the controller looked at the archive.
- **Fix:** a node whose uploads have failed for 3 s while another node's succeeded is sick. While any node's uploads fail, every node uploads once a second, so an idle node is a witness too.
  The failing node repeats its upload without any leader, and gets none back until that succeeds.
- **Tests:** `HealthTrackerTest.nodeThatAloneCannotUploadIsUnhealthy`, its control `outageOfTheStoreMakesNoNodeUnhealthy`, and the script.
- **Cost:** one field of the status, and one small object a second from each node during such a fault.
- **Not covered:** a node that may write to the store but not read from it keeps its leaders.
