# An advertised host with an underscore failed every request

- **Script:** `clients__advertised_host_with_underscore_fails_every_request`
- **Found by:** the client tester (a model)
- **How it showed:** Once the leaders were discovered, each append threw IllegalArgumentException.
- **Cause:** Discovered URLs did not get the check of configured ones, and the JDK's client refuses such a name.
- **Fix:** The client ignores them, and uses the URLs that it was given. Refusing the name at a node's start would stop running clusters.
- **Test:** `ClientFailureTest.ignoresAnAdvertisedUrlThatTheHttpClientCannotUse`.
- **Cost:** Requests for such a node take one more hop.
