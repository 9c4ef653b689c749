# Waits outlived their clients and excluded other streams

Script: `reports__abandoned_waits_refuse_other_streams`.

- **Found by** the tester of reports (a model).
- **How it showed.** One stream's client repeated `wait=settled` and disconnected each time. Other streams' waits and tails then got 429.
- **Cause.** A slot was released only when the leader answered, and could not be evicted.
- **Fix.** A wait has an id, and a second request with that id ends it at the leader. The node sends that when the client closes, or when a lighter client needs the slot. The first version watched only the connection, but an ordinary close ends just the input until something is written.
- **Test.** `WaitApiTest.waitEndsWithItsConnection` and `streamWithTheMostWaitsLosesOneToAnotherStream`.
- **Cost.** One field of a request, which a leader of 0.4.0 ignores. A client that closes its output after its request now gets `wait_status: unavailable` at once.
