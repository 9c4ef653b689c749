# The launcher gave a Linux option to every node's JVM

- **Found by:** a tester (a model), by reading. 0.2.0 has it too.
- **How it shows:** HotSpot defines `-XX:+UseTransparentHugePages` only for Linux, and refuses an unknown option. No other system was available to run it.
- **Fix:** That option and `-XX:TrimNativeHeapInterval` are passed only if `OSTYPE` names Linux.
- **Test:** `LauncherPlatformIT`, which sets `OSTYPE`. The same command showed the option with `darwin24` before the fix.
- **Cost:** None.
