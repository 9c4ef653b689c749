package dev.surety.worker;

import java.io.IOException;

/** A node refused the worker, for a reason that a retry does not change. */
final class RefusedException extends IOException {
  private static final long serialVersionUID = 1;

  RefusedException(String message) {
    super(message);
  }
}
