# A pull request for a renamed repository never settled

- **Script.** `connectors__pull_request_of_renamed_repository_never_settles`
- **Found by** the clients and connectors tester (a model).
- **How it showed.** It was sent for ever.
- **Cause.** A redirect is a misconfiguration, which has no timeout.
- **Fix.** A redirect to `/repositories/ID/pulls` is refused for that target. A lookup continues at that id under the configured `url`. `GitHubMock` has the rule.
- **Not done, or wrong at first.** Following `Location` could send the token to another host. A send is not redirected, since a transferred repository has another owner.
- **Test.** `VendorConnectorsTest.gitHubRefusesARenamedRepositoryAndLooksItUpByItsId`
- **Cost.** None known; not measured.
