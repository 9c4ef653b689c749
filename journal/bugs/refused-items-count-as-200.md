# Refused items of /v1/appends counted as 200

- **Source:** a lead from reading `RequestMetrics` (a model), and shown by the client tester (a model) with `clients__refused_appends_of_shared_request_count_as_200`.
- **Symptom:** overload and outages of clients that use `/v1/appends` did not show in `surety_http_requests`.
- **Cause:** only the response's status was recorded.
- **Fix:** such a request counts under the highest status of its items.
- **Test:** `RequestLimitsTest.countsARefusedWorkerAndARefusedItemByTheirStatus`.
- **Cost:** none.
