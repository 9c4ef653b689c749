# A transfer on a slow link never finished

- **Script:** `clients__cli_never_finishes_on_slow_link`
- **Found by:** the client tester (a model)
- **How it showed:** At 1.2 Mbit/s each attempt was cut off after 10 s and began again. 60 concurrent large appends all timed out together.
- **Cause:** The request timeout covered the whole transfer.
- **Fix:** The timeout restarts with each part of a response. The kernel's send buffer hides the progress of an upload, so the timeout of a large request doubles each time it is missed, and at most 4 MiB of large bodies were in flight, which [had to be narrowed](unavailable-partition-delays-large-appends-to-others.md). A longer first timeout would delay leaving a silent node behind a load balancer.
- **Test:** `ClientFailureTest.readsAPageThatArrivesMoreSlowlyThanTheRequestTimeout`, `givesEachRepeatOfALargeAppendMoreTime` and `limitsTheBytesOfLargeAppendsInFlight`.
- **Cost:** On such a link, each batch first spends one timeout. One client sends at most 4 MiB of large bodies for each round trip.
