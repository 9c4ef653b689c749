# Small gaps in commands

No release had them.

| Gap | Fix | Test |
|---|---|---|
| `providers list` did not show a backlog of sent events | A notice on standard error, while some are open. A row was rejected: scripts pass each listed name to `providers pause` or `resume`, and `surety.streams` has no settings, calls or limit | `CommandFailureTest.providerListMentionsSentEventsOnlyWhileSomeAreOpen` |
| `bench --sdk` rated TypeScript and Python against Java's floor | `deploy-production` has each language's floor. Other times are reported without a rating | `FiguresTest.ratesEachSdkAgainstItsOwnFloors` |
| `processors rollout --help` failed for its missing argument, because its `--version` displaced the help options | It declares `--help` itself | `HelpTest`, for every command |
