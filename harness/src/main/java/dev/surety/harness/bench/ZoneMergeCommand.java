package dev.surety.harness.bench;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.surety.harness.check.Verdict;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code surety bench zone-merge}. */
@Command(name = "zone-merge", description = "Merge the reports of one run of `bench zone-role`.")
final class ZoneMergeCommand implements Callable<Integer> {
  @Spec CommandSpec command;

  @Parameters(arity = "1..*", paramLabel = "FILE", description = "The report of each role.")
  List<Path> partFiles;

  @Option(
      names = "--plan",
      required = true,
      paramLabel = "DIR",
      description = "The output of `bench zone-plan`.")
  Path planDirectory;

  @Option(names = "--report", paramLabel = "FILE", description = "Write the report to this file.")
  @Nullable Path reportFile;

  @Override
  public Integer call() throws IOException {
    BenchCommand.rejectParentArguments(command);
    Reports.requireWritable(reportFile);
    ObjectNode figures = Reports.createObject();
    List<Verdict> verdicts =
        ZoneLossScenario.mergeParts(
            ZonePlan.readPlan(planDirectory),
            partFiles.stream().map(ZonePart::readFile).toList(),
            figures);
    ObjectNode report = Reports.createObject().put("scenario", ZoneLossScenario.NAME);
    report.setAll(Reports.createRunReport(figures, verdicts));
    Reports.writeReport(reportFile, report);
    BenchCommand.printReport(command.commandLine().getOut(), ZoneLossScenario.FIGURES, report);
    return report.path("violations").asLong() == 0 ? 0 : 1;
  }
}
