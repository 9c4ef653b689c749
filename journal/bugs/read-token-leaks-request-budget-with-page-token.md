# A computed page token leaked the request budget

- **Source:** `access__read_token_leaks_request_budget_with_page_token`. Found by the access tester (a model).
- **Symptom:** after 16,700 requests for partition -2, an idle node answered 429.
- **Cause:** `PartitionRouter` reserved the budget and then threw for the unknown partition.
- **Fix:** it answers 400 and releases the reservation, and `OutcomeFeed` validates every field of a cursor. The key of page tokens is unchanged, so stored cursors stay valid; a token that can compute it may read every stream anyway.
- **Test:** `PartitionRouterTest.refusesAnUnknownPartition` and `RequestLimitsTest.refusesAPageTokenOfAnUnknownPartition`.
- **Cost:** none.
