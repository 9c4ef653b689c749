package dev.surety.node.worker;

import dev.surety.core.metadata.DeployConfirmation;
import dev.surety.core.metadata.RegistrationPolicy;
import dev.surety.protocol.ClusterConfiguration;
import dev.surety.protocol.Declarations;
import dev.surety.protocol.InvalidInputException;
import dev.surety.protocol.ProcessorDefinition;
import dev.surety.protocol.Rollouts;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.stream.Collectors;

/** The registered processors, which can change while a worker is connected. */
final class Registrations {
  private final Map<String, ProcessorDefinition> definitions;

  private final ClusterConfiguration configuration;

  Registrations(ClusterConfiguration configuration) {
    this.configuration = configuration;
    definitions =
        configuration.getProcessorsList().stream()
            .collect(Collectors.toUnmodifiableMap(ProcessorDefinition::getId, each -> each));
  }

  int getFeatureVersion() {
    return configuration.getFeatureVersion();
  }

  /**
   * Returns why some of a worker's {@code processors} get no events, or an empty string. Throws
   * {@link InvalidInputException} if one of them never will.
   */
  String findStandbyReason(List<ProcessorDefinition> processors) {
    var reasons = new StringJoiner("; ");
    for (ProcessorDefinition processor : processors) {
      if (configuration.getRemovedProcessorIdsList().contains(processor.getId())) {
        reasons.add("processor '" + processor.getId() + "' was removed by an operator");
        continue;
      }
      if (DeployConfirmation.preventsRegistration(configuration, processor)) {
        reasons.add(
            "processor '%s' is unknown, and a recovery may have lost its deploy. %s"
                .formatted(processor.getId(), DeployConfirmation.REMEDY));
        continue;
      }
      ProcessorDefinition registered = definitions.getOrDefault(processor.getId(), processor);
      if (Declarations.areConflicting(registered, processor)) {
        throw new InvalidInputException(
            "Processor '%s' is now registered in version %d with another declaration"
                .formatted(processor.getId(), registered.getVersion()));
      }
      String refusal =
          RegistrationPolicy.findStateVersionRefusal(configuration, registered, processor);
      if (refusal != null) {
        throw new InvalidInputException(refusal);
      }
      String rolloutReason = Rollouts.findStandbyReason(configuration, registered, processor);
      if (rolloutReason != null) {
        reasons.add(rolloutReason);
      } else if (registered.getVersion() > processor.getVersion()) {
        reasons.add(
            "processor '%s' has version %d, and version %d is registered until it has had no worker for %d s"
                .formatted(
                    processor.getId(),
                    processor.getVersion(),
                    registered.getVersion(),
                    RegistrationPolicy.ROLLBACK_DELAY.toSeconds()));
      }
    }
    return reasons.toString();
  }
}
