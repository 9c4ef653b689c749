package dev.surety.harness.cluster;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** How to start one {@code surety} subcommand. A change takes effect at the next start. */
public final class ProcessSpec {
  private final String subcommand;
  private final List<String> arguments = new ArrayList<>();
  private final Map<String, String> environment = new LinkedHashMap<>();
  private @Nullable String cores;
  private int descriptorLimit;
  private @Nullable Path home;
  private Sdk sdk = Sdk.JAVA;

  public ProcessSpec(String subcommand) {
    this.subcommand = subcommand;
  }

  /** Returns the directory of the distribution that this program runs from. */
  public static Path getHome() {
    String home = System.getProperty("surety.home");
    if (home == null) {
      throw new ClusterException(
          "The system property surety.home is not set. Start this program with bin/surety.");
    }
    return Path.of(home).toAbsolutePath().normalize();
  }

  /** Adds the option, or replaces its value. */
  public ProcessSpec setOption(String name, Object value) {
    int index = arguments.indexOf(name);
    if (index < 0) {
      return addArguments(List.of(name, value.toString()));
    }
    arguments.set(index + 1, value.toString());
    return this;
  }

  /** Adds or removes an option that has no value. */
  public ProcessSpec setFlag(String name, boolean isSet) {
    arguments.remove(name);
    return isSet ? addArguments(List.of(name)) : this;
  }

  public ProcessSpec addArguments(List<String> values) {
    arguments.addAll(values);
    return this;
  }

  public ProcessSpec setEnvironment(String name, String value) {
    environment.put(name, value);
    return this;
  }

  /** Runs the subcommand of another distribution than that of {@link #getHome}. */
  public ProcessSpec setHome(Path directory) {
    home = directory;
    return this;
  }

  /** Makes a worker run the examples of {@code value}. Only Java's takes {@code --processors}. */
  ProcessSpec setSdk(Sdk value) {
    sdk = value;
    int index = arguments.indexOf("--processors");
    if (index >= 0 && !sdk.equals(Sdk.JAVA)) {
      arguments.subList(index, index + 2).clear();
    }
    return this;
  }

  public ProcessSpec addPreloadLibrary(Path library) {
    environment.merge("LD_PRELOAD", library.toString(), (first, second) -> first + ":" + second);
    return this;
  }

  /** Pins the process to a core list in the syntax of taskset, such as {@code 0-11}. */
  public ProcessSpec setCores(@Nullable String coreList) {
    cores = coreList;
    return this;
  }

  /** Lowers the soft and the hard limit on open files. */
  public ProcessSpec setDescriptorLimit(int limit) {
    descriptorLimit = limit;
    return this;
  }

  /** Returns an argument list that needs no particular environment or working directory. */
  public List<String> buildCommand() {
    var command = new ArrayList<String>();
    if (descriptorLimit > 0) {
      command.addAll(List.of("sh", "-c", "ulimit -n " + descriptorLimit + "; exec \"$@\"", "sh"));
    }
    if (!environment.isEmpty()) {
      command.add("env");
      environment.forEach((name, value) -> command.add(name + "=" + value));
    }
    if (cores != null) {
      command.addAll(List.of("taskset", "-c", cores));
    }
    Path distribution = home == null ? getHome() : home;
    if (sdk.equals(Sdk.JAVA)) {
      command.addAll(List.of(distribution.resolve("bin/surety").toString(), subcommand));
    } else {
      command.add(sdk.findWorkerProgram(distribution).toString());
    }
    command.addAll(arguments);
    return command;
  }
}
