# An image that was built on another processor crashed its nodes

- **Source:** `outside__image_built_on_another_processor_crashes_nodes`. Found by the tester of outside services (a model).
- **Symptom:** `SIGILL` on an emulated Haswell, with a cache that was built with AVX-512.
- **Cause:** JDK 25 stores the machine code of adapters in an AOT cache, and runs it unchecked. A worker's cache had 601 of them.
- **Fix:** the launcher passes `-XX:-AOTAdapterCaching` to every training run and launch of a node or a worker.
- **Test:** `StartupCacheIT.firstStartBuildsACacheThatServesAChangedJar` requires a worker's cache without code. The script needs QEMU and AVX-512, so CI does not run it.
- **Cost:** each start generates its adapters. The time was not measured.
