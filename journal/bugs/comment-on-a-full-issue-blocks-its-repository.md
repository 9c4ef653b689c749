# A comment on a full issue blocked its repository

- **Script.** `connectors__comment_on_a_full_issue_blocks_its_repository`
- **Found by** the connectors tester (a model).
- **How it showed.** It waited as `misconfigured` for ever.
- **Cause.** Only a locked issue made a 403 a refusal.
- **Fix.** So do a full issue, an archived repository, a 301 without a location, and Stripe's 404 for an id in a parameter.
- **Test.** `VendorOperationsTest.refusesACommentOnAFullIssue`, `VendorConnectorsTest.readsResponse`
- **Cost.** None.
