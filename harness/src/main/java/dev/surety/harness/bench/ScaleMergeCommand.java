package dev.surety.harness.bench;

import com.fasterxml.jackson.databind.node.ObjectNode;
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

/** {@code surety bench scale-merge}. */
@Command(
    name = "scale-merge",
    description = "Merge the reports of `bench scale`, from any number of runs and cluster sizes.")
final class ScaleMergeCommand implements Callable<Integer> {
  @Spec CommandSpec command;

  @Parameters(arity = "1..*", paramLabel = "FILE", description = "The report of each generator.")
  List<Path> partFiles;

  @Option(names = "--report", paramLabel = "FILE", description = "Write the report to this file.")
  @Nullable Path reportFile;

  @Override
  public Integer call() throws IOException {
    BenchCommand.rejectParentArguments(command);
    Reports.requireWritable(reportFile);
    ObjectNode report =
        ScaleReport.mergeParts(partFiles.stream().map(ScalePart::readFile).toList());
    Reports.writeReport(reportFile, report);
    BenchCommand.printReport(command.commandLine().getOut(), ScaleReport.FIGURES, report);
    return report.path("violations").asLong() == 0 ? 0 : 1;
  }
}
