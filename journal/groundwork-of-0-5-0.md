# The groundwork of 0.5.0

**Problem.** Several groups of bugs are fixed at once, and many fixes change what a replicated command does. Each needs a feature version, and field numbers and table tags that no other fix takes.

The feature version rises once, to 4. A `Rule` with version 4 is not released, so it may change until 0.5.0 is. The rules of versions 0 to 3 may not.

| Group | Field numbers, in every message | Table tags |
|---|---|---|
| A, the archive, and B, lost history | 800 to 849 | `0`, `1`, `g`, `n` |
| C, reruns, rebuilds and canaries | 850 to 899 | `2`, `3`, `q`, `r` |
| D and E, the SDKs | 900 to 919 | None |
| F, effects, replies and accounts | 920 to 959 | `4`, `t` |
| G, memory and event loops | 960 to 989 | `5`, `v`, `w` |
| H, replicas and clocks | 990 to 1009 | `9` |
| I and J, feeds, waits and recipes | 1010 to 1039 | `8`, `x` |

The highest number in use was 700. Numbers up to 2047 have a tag of two bytes, so the ranges cost the same. Enum values take their numbers from the same ranges.
