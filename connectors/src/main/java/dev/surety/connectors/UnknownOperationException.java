package dev.surety.connectors;

import java.util.Set;
import java.util.TreeSet;

/** The provider lacks an obligation's operation. Only that obligation waits for a correction. */
public final class UnknownOperationException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public UnknownOperationException(String operation, Set<String> operations) {
    super(
        "operation: expected %s, actual %s. Correct the provider's configuration, or cancel the obligation"
            .formatted(
                operations.isEmpty() ? "none" : "one of " + new TreeSet<>(operations),
                operation.isEmpty() ? "none" : '"' + operation + '"'));
  }
}
