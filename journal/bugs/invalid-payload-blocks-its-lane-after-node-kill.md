# An invalid payload blocked its lane after a kill

- **Script.** `connectors__invalid_payload_blocks_its_lane_after_node_kill`
- **Found by** the clients and connectors tester (a model).
- **How it showed.** An empty Slack text stayed in doubt, since its lookup could not be read either.
- **Cause.** The attempt is committed before the request is built, and `invalid` says nothing about earlier attempts.
- **Fix.** A built-in connector marks a rejection as unsendable if no release and no pointer could have built a request. That fails the obligation whichever call finds it.
- **Not done, or wrong at first.** Doing so for every `InvalidObligationException` would be false after a user's connector gains a check. The earlier jar sent the request in one history and threw in the other, and the node sees the same open attempt in both. So such a doubt waits `in_doubt`, with the exception as its evidence, until `doubt_timeout` or `obligations resolve`.
- **Test.** `VendorConnectorsTest.aLookupReportsThatNoRequestCanHaveBeenSent`, `UnsettledDoubtTest.failsADoubtOnlyIfNoRequestCanHaveBeenBuilt`
- **Cost.** A replicated field, from feature version 2.
