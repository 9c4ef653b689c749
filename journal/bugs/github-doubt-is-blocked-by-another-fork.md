# Another fork's branch blocked a GitHub doubt

- **Script.** `connectors__github_doubt_is_blocked_by_another_fork`
- **Found by** the connectors tester (a model).
- **How it showed.** A contributor's branch of the same name kept the obligation in doubt.
- **Cause.** Only the branch name was compared, without an upper time bound.
- **Fix.** Another owner's pull request, and one from after the request's lifetime, are ignored. In case the owner was renamed, it stays a candidate if it is in the same repository or, for a fork, has the same title or a deleted fork.
- **Test.** `VendorConnectorsTest.gitHubIgnoresABranchOfTheSameNameInAnotherFork`
- **Cost.** None known; not measured.
