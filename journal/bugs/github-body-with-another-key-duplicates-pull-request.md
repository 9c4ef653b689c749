# A copied description hid a pull request

- **Script.** `connectors__github_body_with_another_key_duplicates_pull_request`
- **Found by** the connectors tester (a model).
- **How it showed.** After a lost reply, a body with another obligation's key gave a duplicate or a false `invalid`.
- **Cause.** Any `surety-key:` excluded a pull request from the candidates.
- **Fix.** A recent pull request of the branch is a candidate if its key is malformed, is also another's, or was written for another branch, which a second comment shows. The cursor carries the recent keys across pages.
- **Not done, or wrong at first.** Making every recent one a candidate would block a lane behind its previous obligation. A marker that 0.2.0 wrote for another branch has no branch comment, so its copy is not recognized.
- **Test.** `VendorConnectorsTest.gitHubSuspectsAPullRequestWithTheKeyOfOneOnAnotherPage` and `gitHubProvesAbsenceOnlyIfNoPullRequestCanBeTheEffect`, whose row with the key `other` now expects unknown; a row with a well-formed key expects absence
- **Cost.** A second hidden comment. A leader of 0.2.0 cannot read the longer cursor and restarts the lookup. Over 260 recent pull requests of one branch keep a doubt.
