package dev.surety.harness.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The language of the example workers. Any but Java has the program {@code
 * sdks/NAME/examples/worker} in the distribution, which takes the options of {@code surety worker}
 * without {@code --processors}.
 */
public record Sdk(String name) {
  public static final Sdk JAVA = new Sdk("java");

  public static final String OPTION_DESCRIPTION =
      "The workers' language: java, which is the default, or a directory of sdks/.";

  /** Returns how many worker processes suit a benchmark, if this is not {@link #JAVA}. */
  public int readWorkerCount(Path home) throws IOException {
    Path file = findWorkerProgram(home).resolveSibling("worker-count");
    return Integer.parseInt(Files.readString(file).strip());
  }

  /** Throws {@link ClusterException} if the distribution at {@code home} lacks the program. */
  Path findWorkerProgram(Path home) {
    Path program = home.resolve("sdks").resolve(name).resolve("examples/worker");
    if (!Files.isExecutable(program)) {
      throw new ClusterException(
          "--sdk: expected java or a directory of %s that has examples/worker, actual %s"
              .formatted(home.resolve("sdks"), name));
    }
    return program;
  }
}
