# A start-up cache that a node builds by itself

The cache came from the [withdrawn patch](withdrawn-features.md), and so do this entry and its figures.

## Problem
Only `surety node --prepare` gave a node a class cache, and nobody should have to run that. Without it, `full-restart` took [11.9 s against 8.4](production-deploy.md#on-12-cores),
and on oversubscribed cores a restarted node needed [45 s or more to open its port](fault-test-strength.md#the-original-overload).

## Options
Only the last was built.

| Option | Against |
|---|---|
| Run `--prepare` in the background, as a worker does | Its training is a cluster of six JVMs, beside a production node |
| Ship the cache | It is valid for one build of the JDK |
| Ship a class list | A generated file of 6,000 lines in the repository, which goes stale |
| Let the JVM write a cache when it exits | SIGKILL is a normal way to stop |
| **List the classes of the first start, and archive them in a second JVM** | A node without traffic in its first seconds leaves out the classes of an event |

## Result
A node alone restarts after SIGKILL, on 4 cores of a busy machine. Three rounds in turn, until its first acknowledged append.

| Cache | ms | CPU ms |
|---|---|---|
| None | 3,412, 4,287, 3,152 | 4,990, 5,520, 4,440 |
| With `-XX:+AOTClassLinking` | 2,027, 3,046, 1,882 | 3,830, 4,020, 3,490 |
| **Without it** | 1,917, 2,442, 1,851 | 3,160, 3,070, 3,050 |

Linking was expected to win. It leaves out picocli, whose class files are too old for it.

The archive is synced before it is renamed, and the JVM verifies its checksums, so neither a power loss nor a flipped bit can keep a node from starting. The figures above are without that check.
