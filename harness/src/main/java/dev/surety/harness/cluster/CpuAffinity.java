package dev.surety.harness.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** The cores that a running process may use, as a list in the syntax of taskset. */
public final class CpuAffinity {
  private static final String ALLOWED_FIELD = "Cpus_allowed_list:";
  private static final int MAX_ATTEMPT_COUNT = 3;

  private CpuAffinity() {}

  /** Returns nothing on a system other than Linux. */
  public static Optional<String> readCores(long pid) throws IOException {
    Path statusFile = Path.of("/proc/" + pid + "/status");
    List<String> lines = Files.exists(statusFile) ? Files.readAllLines(statusFile) : List.of();
    return lines.stream()
        .filter(line -> line.startsWith(ALLOWED_FIELD))
        .map(line -> line.substring(ALLOWED_FIELD.length()).strip())
        .findAny();
  }

  /** Applies to every thread. taskset fails if one of them exits meanwhile, so it is repeated. */
  public static void setCores(long pid, String cores) {
    for (int attempt = 1; ; attempt++) {
      try {
        Commands.run("taskset", "-a", "-p", "-c", cores, Long.toString(pid));
        return;
      } catch (ClusterException e) {
        if (attempt == MAX_ATTEMPT_COUNT) {
          throw e;
        }
      }
    }
  }
}
