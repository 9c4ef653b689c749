# The manual

**Problem.** The manual had about 68,500 words, no glossary and no recipes. Its sentences were compressed, so a page such as
`writing-processors.md` (4,768 words) used terms before defining them, and gave a rare edge case as much room as the common one.

| Option | Result |
|---|---|
| Compress further | Rejected: that had made the pages hard to read |
| Delete the details | Rejected: most are limits or reasons that still hold |
| Keep what a user acts on, in full sentences, and move the rest to the code | Chosen |

The pages for application developers went from 25,200 to 14,800 words, although concepts, recipes and a guide to connectors are new. The changelog went
from 9,266 to 2,400 words with every upgrade step. Its lists of single fixes are only in the history of the repository.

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
