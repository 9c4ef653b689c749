package dev.surety.protocol;

import java.util.List;

/**
 * What both ends of a worker's connection agree on. After an HTTP/1.1 Upgrade, each message of
 * worker.proto is preceded by its length, as 4 big-endian bytes.
 */
public final class WorkerProtocol {
  public static final int VERSION = 1;
  public static final String PATH = "/v1/worker";
  public static final String UPGRADE_TOKEN = "surety-worker";

  /** The header of the 101 response that identifies the node. */
  public static final String NODE_ID_HEADER = "Surety-Node-Id";

  /** The header of the 101 response with the cluster's feature version. Release 0.3.0 omits it. */
  public static final String FEATURE_VERSION_HEADER = "Surety-Feature-Version";

  /** The value of {@code WorkerHello.feature_version} for a worker of this release. */
  public static final int FEATURE_VERSION = 3;

  /** Holds the largest delivery (a whole state and its events) and the largest result. */
  public static final int MAX_MESSAGE_BYTES = 64 << 20;

  /** A sender adds no further delivery or result to a message of this size. */
  public static final int TARGET_MESSAGE_BYTES = 1 << 20;

  public static final int HEARTBEAT_INTERVAL_MS = 200;

  /** After this long without a byte from a worker, a node prefers its other workers. */
  public static final int SILENCE_TIMEOUT_MS = 800;

  /** Each end closes a connection on which no byte has arrived for this long. */
  public static final int READ_TIMEOUT_MS = 3000;

  private WorkerProtocol() {}

  /** Throws {@link InvalidInputException} unless a worker may offer {@code processor}. */
  public static void validateProcessor(ProcessorDefinition processor) {
    InputValidator.validateName("id", processor.getId());
    if (processor.getVersion() < 1 || processor.getStateVersion() < 1) {
      throw new InvalidInputException(
          "version and state version: expected at least 1, actual %d and %d"
              .formatted(processor.getVersion(), processor.getStateVersion()));
    }
    StartPosition start = processor.getStartPosition();
    if (start != StartPosition.START_POSITION_EARLIEST
        && start != StartPosition.START_POSITION_LATEST) {
      throw new InvalidInputException(
          "start position: expected earliest or latest, actual " + start);
    }
    if (processor.getOnStateVersionChange() == StateChange.UNRECOGNIZED) {
      throw new InvalidInputException(
          "on_state_version_change: expected undeclared, migrate or rebuild, actual "
              + processor.getOnStateVersionChangeValue());
    }
    validatePatterns("event type", processor.getEventTypesList());
    validatePatterns("timer name", processor.getTimerNamesList());
  }

  private static void validatePatterns(String field, List<String> patterns) {
    for (String pattern : patterns) {
      InputValidator.validateName(field, pattern);
      int wildcardIndex = pattern.indexOf('*');
      if (wildcardIndex >= 0 && wildcardIndex < pattern.length() - 1) {
        throw new InvalidInputException(
            field + ": * is allowed only at the end, actual \"" + pattern + "\"");
      }
    }
  }
}
