# GitHub refused a pull request from a read-only fork

- **Script.** `connectors__github_refuses_pull_request_from_read_only_fork`
- **Found by** the connectors tester (a model), from users' reports.
- **How it showed.** 422 `fork_collab`, with no way to avoid it.
- **Cause.** `maintainer_can_modify` was never sent.
- **Fix.** It and `head_repo` pass through, and the refusal names the field. `GitHubMock` has the rule.
- **Not done, or wrong at first.** Always sending false would take the maintainers' access from forks that work.
- **Test.** `VendorConnectorsTest.gitHubPassesOnTheFieldsOfAFork`, `ConformanceTest.gitHubConformsForAForkThatTheTokenCannotWrite`
- **Cost.** None known; not measured.
