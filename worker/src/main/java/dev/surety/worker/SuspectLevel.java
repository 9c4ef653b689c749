package dev.surety.worker;

import dev.surety.protocol.Delivery;

/** The isolation of a delivery, in ascending order. */
enum SuspectLevel {
  NONE,
  PARALLEL,
  GROUP,
  SERIAL,
  SEQUENTIAL,
  EXCLUSIVE;

  static SuspectLevel of(Delivery delivery) {
    return switch (delivery.getIsolation()) {
      case ISOLATION_UNSPECIFIED -> delivery.getTraced() ? SERIAL : NONE;
      case ISOLATION_PARALLEL -> PARALLEL;
      case ISOLATION_GROUP -> GROUP;
      case ISOLATION_SERIAL, UNRECOGNIZED -> delivery.getSequential() ? SEQUENTIAL : SERIAL;
      case ISOLATION_EXCLUSIVE -> EXCLUSIVE;
    };
  }
}
