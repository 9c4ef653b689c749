# The manual

**Problem.** The manual had about 68,500 words, no glossary and no recipes. Its sentences were compressed, so a page such as
`writing-processors.md` (4,768 words) used terms before defining them, and gave a rare edge case as much room as the common one.

| Option | Result |
|---|---|
| Compress further | Rejected: that had made the pages hard to read |
| Delete the details | Rejected: most are limits or reasons that still hold |
| Keep what a user acts on, in full sentences, and move the rest to the code | Chosen |

The pages for application developers went from 25,200 to 14,500 words, although concepts, recipes and a guide to connectors are new. The changelog went
from 9,266 to 2,500 words with every upgrade step. Its lists of single fixes are only in the history of the repository.

| Detail | Its new home |
|---|---|
| The JSON binding's refusals, the pairing of state objects, retry intervals, kinds of evidence | The SDK's Javadoc, which the distribution has as source jars |
| How each vendor connector proves an outcome | The connector's class comment |
| Routes, waiting reasons, rare refusals, parsing rules | `openapi.yaml`, which a node serves |
| The tutorial's eight files | `examples/billing` in the distribution, which a user copies instead of typing |

The shell blocks of getting-started, the recipes, the platform example and the two Java tutorials were extracted and run against an unpacked
distribution. That was done once, and is not a part of `bin/test`, which only compiles the starter project's main classes.

The old link check read only `docs/*.md` and ignored anchors. `bin/check-links` found one dead anchor at its first run. Checking the pages against
`--help` and `openapi.yaml` found that `surety processors rollout --help` failed, and that the waiting reason `archive` and the refusal `newer_timer`
were not documented.

The pages for operators and the internals went from 37,000 to 16,700 words, above the aim of 15,000: the worker protocol and its conformance page stay
complete, at 3,400. Most tuning numbers were already documented constants. The rest went to `package-info.java` of `core.control`, `core.effect`,
`core.schedule`, `raft.trust` and `harness.provider`, and to `Fault` and `Violation`. Lists of tests and past runs were deleted. Rewriting found that
the disaster procedure told producers to repeat appends even after `--history-lost`, which can repeat effects.

The first version of both halves lost several limits, and changed the meaning of one wait in the guarantees. A second reading by model testers restored them.
