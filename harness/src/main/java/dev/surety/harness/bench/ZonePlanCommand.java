package dev.surety.harness.bench;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code surety bench zone-plan}. */
@Command(
    name = "zone-plan",
    showDefaultValues = true,
    sortOptions = false,
    description = {
      "Prepare zone-loss for separate machines, and print its roles.",
      "Copy the directory to every machine, and run `bench zone-role` there."
    })
final class ZonePlanCommand implements Callable<Integer> {
  @Spec CommandSpec command;

  @Option(names = "--plan", required = true, paramLabel = "DIR", description = "The output.")
  Path planDirectory;

  @Option(
      names = "--nodes",
      required = true,
      split = ",",
      paramLabel = "HOST",
      description = "The nodes' machines. The three zones take turns, and the first is lost.")
  List<String> nodeHosts;

  @Option(
      names = "--providers",
      required = true,
      paramLabel = "HOST",
      description = "The mock providers' machine. They have no authentication.")
  String providerHost;

  @Option(
      names = "--store",
      required = true,
      paramLabel = "HOST",
      description = "The machine of the mock of S3. It has no authentication.")
  String storeHost;

  @Option(names = "--port", description = "The first of 100 ports.")
  int basePort = 7400;

  @Option(names = "--generators", paramLabel = "COUNT", description = "Load generator count.")
  int generatorCount = 2;

  @Option(names = "--multiple", paramLabel = "N", description = "The multiple of Balsa's load.")
  int multiple = 100;

  @Option(names = "--seconds", paramLabel = "SECONDS", description = "Length of each phase.")
  int phaseSeconds = 60;

  @Override
  public Integer call() throws IOException {
    BenchCommand.rejectParentArguments(command);
    var plan =
        new ZonePlan(
            nodeHosts, providerHost, storeHost, basePort, generatorCount, multiple, phaseSeconds);
    plan.writePlan(planDirectory);
    command.commandLine().getOut().println(String.join(" ", plan.listRoles()));
    return 0;
  }
}
