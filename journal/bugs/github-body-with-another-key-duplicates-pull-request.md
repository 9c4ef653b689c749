# A copied description hid a pull request

- **Script.** `connectors__github_body_with_another_key_duplicates_pull_request`
- **Found by** the connectors tester (a model).
- **How it showed.** After a lost reply, a body with another obligation's key gave a duplicate or a false `invalid`.
- **Cause.** Any `surety-key:` excluded a pull request from the candidates.
- **Fix.** A recent pull request of the branch is a candidate if its key is malformed, is also another's, or lacks a second comment that shows that it was written for this branch. The cursor carries the recent keys across pages.
- **Not done, or wrong at first.** Making every recent one a candidate would block a lane behind its previous obligation. The first version trusted a marker without the branch comment, as 0.2.0 writes it, and so missed a copy of one.
- **Test.** `VendorConnectorsTest.gitHubSuspectsAPullRequestWithTheKeyOfOneOnAnotherPage` and `gitHubProvesAbsenceOnlyIfNoPullRequestCanBeTheEffect`, whose row with the key `other` now expects unknown; a row with a whole marker expects absence
- **Cost.** A second hidden comment. Just after an upgrade, a recent pull request of 0.2.0 on the same branch keeps a doubt for the operator. A leader of 0.2.0 cannot read the longer cursor and restarts the lookup. Over 260 recent pull requests of one branch keep a doubt.
