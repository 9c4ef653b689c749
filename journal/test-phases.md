# Test phases and seeds

**Problem.** `bin/test` was one Maven reactor followed by the scripts. The first failed module hid all later failures, the process tests waited for every unit test, and a lint
warning stopped everything. 17 properties drew a new seed in each run, and one of them had failed in about one run of 130. Nothing ran `bin/package`, which was broken.

## Phases

| Option | Verdict |
|---|---|
| `mvn --threads --fail-at-end` | A module still waits for its dependencies' tests, and is skipped if they fail |
| Install the modules, then one Maven for each | Writes a development build into the user's cache |
| Build once, then one offline Maven for each phase | Chosen |

Maven 3.8 finds a sibling module's classes only after its own `compile` phase, so each test phase runs that with the compiler, the resources and protoc switched off. Concurrent first downloads
corrupt the cache, so the build fetches the plugins first, and only `package` is online afterwards. From an empty cache, the build and the phases `sdk`, `examples`, `lint` and `format` ran without a missing artifact.
The lint and `bin/package` compile in copies of the sources. The first version ran `mvn clean`, which deleted its own logs.

Free port ranges now start at 16000, above the fixed ports of the unit tests and the scripts, which run at the same time.

One run on 12 cores, three phases at a time, on a machine with a load average of 36 to 68 on 32 cores:

| Phase | Seconds |
|---|---|
| build | 31 |
| `processes`, one class at a time | 1,609 |
| `mutants` | 697 |
| `node` | 607 |
| `simulation` | 537 |
| `raft`, `repro` | 158, 157 |
| `core` | 101 |

The whole run was not timed on 32 idle cores, where four classes of `processes` run at a time, or on 2.

## Seeds

jqwik 1.9.3 has no setting for a default seed. A `seed` in each annotation cannot be overridden for a search, and a new property can omit it. So the module `test-support` registers a hook that
sets the seed of every property, and it is the only pom that names jqwik.

## Real upgrades

The first run of `bin/test-upgrades` found a stall in unfinished work: eight keyed obligations, in doubt when 0.1.0 was killed, stayed `outdated_settings`, because the added `success` did not reach their
pinned settings. After that was corrected, all four upgrades passed in 565 s, with 28,619 to 49,492 acknowledged events each and no violation.
