# A team's review request ended as unknown

- **Script.** `connectors__review_request_of_a_team_ends_unknown`
- **Found by** the connectors tester (a model).
- **How it showed.** GitHub had already replaced the team by a member.
- **Cause.** The events of an answered request were not read.
- **Fix.** If the leader has timed the call, it is fulfilled by an event for each name between its start and its reply.
- **Not done, or wrong at first.** The events must be on one page, and a name that was requested before has no new event.
- **Test.** `VendorOperationsTest.acceptsAnEventWithinAnAnsweredReviewRequest`
- **Cost.** More calls for a name that GitHub ignored.
