package dev.surety.core;

import static com.tngtech.archunit.core.domain.JavaAccess.Predicates.target;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.type;
import static com.tngtech.archunit.core.domain.properties.HasName.Predicates.nameMatching;
import static com.tngtech.archunit.core.domain.properties.HasOwner.Predicates.With.owner;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import dev.surety.core.state.PartitionState;
import dev.surety.core.state.StreamWriter;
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
  void changesReplicatedStateOnlyInAppliers() {
    noClasses()
        .that()
        .resideOutsideOfPackages(
            "..core.apply",
            "..core.checkpoint",
            "..core.erasure",
            "..core.obligation",
            "..core.processor",
            "..core.replay..",
            "..core.rerun",
            "..core.restore",
            "..core.retention",
            "..core.state",
            "..core.stream")
        .should()
        .dependOnClassesThat()
        .belongToAnyOf(StreamWriter.class)
        .orShould()
        .accessTargetWhere(
            target(owner(type(PartitionState.class)))
                .and(target(nameMatching("store|(set|put|add|edit|write|install)[A-Z].*"))))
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
