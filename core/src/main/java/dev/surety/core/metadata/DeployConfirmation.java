package dev.surety.core.metadata;

import dev.surety.protocol.ClusterConfiguration;
import dev.surety.protocol.ClusterConfigurationOrBuilder;
import dev.surety.protocol.ConfirmDeploys;
import dev.surety.protocol.ErrorCode;
import dev.surety.protocol.InputValidator;
import dev.surety.protocol.InvalidInputException;
import dev.surety.protocol.ProcessorDefinition;
import dev.surety.protocol.StartPosition;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * After a recovery, an unknown LATEST processor is either new, or its registration was lost. Only
 * in the second case does it get the events since the recovery, so an operator has to name it.
 */
public final class DeployConfirmation {
  public static final String REMEDY =
      "Name every processor that was deployed before the recovery with `surety recovery"
          + " confirm-deploys`";

  private DeployConfirmation() {}

  /** Whether {@code processor} may not be registered until an operator confirms the deploys. */
  public static boolean preventsRegistration(
      ClusterConfigurationOrBuilder configuration, ProcessorDefinition processor) {
    return configuration.getAwaitsDeployConfirmation()
        && processor.getStartPosition() == StartPosition.START_POSITION_LATEST
        && !configuration.getRecoveredProcessorIdsList().contains(processor.getId())
        && !isRegistered(configuration, processor.getId());
  }

  /** Returns the processors that an operator has named, and that no worker has registered yet. */
  public static List<String> listAwaitedIds(ClusterConfigurationOrBuilder configuration) {
    return configuration.getRecoveredProcessorIdsList().stream()
        .filter(id -> !isRegistered(configuration, id))
        .toList();
  }

  /** A list from before this recovery may be incomplete, so it has to be given again. */
  static void requireConfirmation(ClusterConfiguration.Builder configuration) {
    replaceAwaitedIds(configuration.setAwaitsDeployConfirmation(true), List.of());
  }

  static void confirmDeploys(ClusterConfiguration.Builder configuration, ConfirmDeploys command) {
    List<String> ids = command.getProcessorIdsList();
    if (ids.size() > ProcessorRules.MAX_PROCESSOR_COUNT) {
      throw new InvalidInputException(
          ErrorCode.ERROR_CODE_TOO_LARGE,
          "A cluster has at most " + ProcessorRules.MAX_PROCESSOR_COUNT + " processors");
    }
    ids.forEach(id -> InputValidator.validateName("processor id", id));
    if (configuration.getAwaitsDeployConfirmation()) {
      replaceAwaitedIds(configuration, ids);
      finishIfRegistered(configuration);
    } else if (!configuration.getRecoveredProcessorIdsList().containsAll(ids)) {
      throw MetadataRules.createConflict(
          "No recovery awaits a confirmation of deploys, so no processor can start at one any more");
    }
  }

  /** Call it after the first registration of the processor {@code id}. */
  static void recordRegistration(ClusterConfiguration.Builder configuration, String id) {
    if (configuration.getRecoveredProcessorIdsList().contains(id)) {
      finishIfRegistered(configuration);
    }
  }

  /** A mistyped id is never registered, so the processor that it omits keeps waiting. */
  private static void finishIfRegistered(ClusterConfiguration.Builder configuration) {
    if (listAwaitedIds(configuration).isEmpty()) {
      configuration.clearAwaitsDeployConfirmation();
    }
  }

  /** The registered ids stay, because a partition may not have their registration yet. */
  private static void replaceAwaitedIds(
      ClusterConfiguration.Builder configuration, List<String> ids) {
    Set<String> result = new TreeSet<>(configuration.getRecoveredProcessorIdsList());
    listAwaitedIds(configuration).forEach(result::remove);
    result.addAll(ids);
    configuration.clearRecoveredProcessorIds().addAllRecoveredProcessorIds(result);
  }

  private static boolean isRegistered(ClusterConfigurationOrBuilder configuration, String id) {
    return configuration.getProcessorsList().stream().anyMatch(each -> each.getId().equals(id));
  }
}
