package dev.surety.core;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.time.Instant;
import org.junit.jupiter.api.Test;

class ArchitectureTest {
  private static final JavaClasses CORE =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          .importPackages("dev.surety.core");

  @Test
  void usesNoFileSocketThreadOrUnseededRandomness() {
    noClasses()
        .should()
        .dependOnClassesThat()
        .haveNameMatching(
            "java\\.(net|nio\\.file|nio\\.channels)\\..*|java\\.io\\.(Random)?(Access)?File.*"
                + "|java\\.lang\\.(Thread.*|System|Runtime|Process.*)|java\\.time\\.Clock"
                + "|java\\.util\\.(Timer|Random|UUID)|java\\.util\\.concurrent\\.(?!(TimeUnit|Executor)$).*")
        .check(CORE);
  }

  @Test
  void readsNoClock() {
    noClasses()
        .should()
        .callMethod(Instant.class, "now")
        .orShould()
        .callMethod(Math.class, "random")
        .check(CORE);
  }
}
