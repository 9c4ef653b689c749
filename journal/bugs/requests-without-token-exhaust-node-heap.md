# Headers without a token exhausted the heap

- **Source:** `access__requests_without_token_exhaust_node_heap`. Found by the access tester (a model).
- **Symptom:** 1,200 connections with 21,000 small headers each ended a node with the default heap.
- **Cause:** the decoder bounded the bytes of headers, but each also takes about 160 bytes of objects.
- **Fix:** headers and trailers beyond the first 100 of a request take a budget of the node while they are decoded, and get 429 past it. An authenticated request's head counts against the request budget, and a tail drops it. A fixed count would refuse binary-mode events with many attributes.
- **Test:** `RequestLimitsTest.boundsTheHeadersOfAllConnectionsByTheirCount`.
- **Cost:** a request with over 100 headers can get 429 while others hold the budget.
