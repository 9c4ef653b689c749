package dev.surety.simulation.mutant;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/**
 * Removes one rule from the production source, recompiles it, and expects a check to fail. Each
 * subclass lists the mutants of one area. The system property {@code mutant} selects by name, with
 * a regular expression.
 */
@Execution(ExecutionMode.CONCURRENT)
abstract class MutantTest {
  abstract List<Mutant> listMutants();

  @TestFactory
  Stream<DynamicTest> detectsEveryMutant(@TempDir Path directory) {
    return listMutants().stream()
        .filter(mutant -> mutant.name().matches(System.getProperty("mutant", ".*")))
        .map(
            mutant ->
                DynamicTest.dynamicTest(mutant.name(), () -> expectDetection(mutant, directory)));
  }

  private static void expectDetection(Mutant mutant, Path directory) throws Exception {
    Path outputDirectory = Files.createDirectory(directory.resolve(mutant.name()));
    mutant.compileInto(outputDirectory);
    assertThat(mutant.detector().findsViolation(outputDirectory))
        .as("%s is detected by %s", mutant.name(), mutant.detector())
        .isTrue();
  }
}
