# The placement tests lost their bounds

- **Found by** a model that compared the tests with those of 0.1.0.
- **How it showed:** leaders were balanced from 10 random starts instead of 200, and nothing bounded the number of transfers. The tests with penalties were gone too, so a planner that never stops could pass.
- **Cause:** `2221f97` replaced `LeaderPolicy` with the cluster controller, and did not port these tests whole.
- **Fix:** `LeadershipTest` runs the production controllers from seeds 0 to 199 for 3, 4 and 12 nodes, requires fewer than 3 transfers for each partition, and requires that they stop.
  A model node can announce a fixed penalty, which the two restored tests with penalties use, with their old bounds. Each also runs under load, which is random in the first.
- **Tests:** `balancesLeadersFromAnyStartAndThenStops`, `transfersEndWithAnyPenalties`, `movesOneLeaderForEachStepOfAPenaltyAndBack`. They found no bug in the controller.
- **Cost:** the class took 130 s on an oversubscribed machine. The product is unchanged.
