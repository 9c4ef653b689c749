# One cut link stopped a node's limited calls

- **Script:** `core__one_cut_link_stops_rate_limited_effects`. **Found by** the core tester (a model).
- **Symptom:** a node that could not reach the metadata leader kept its partitions and got no permits, so their obligations expired.
- **Cause:** no rule made such a node sick.
- **Fix:** a node that names no metadata leader for 3 s, while another node does, is sick and hands over its partitions. During an election no node names one for that long.
- **Test:** `HealthTrackerTest`.
- **Cost:** none.
