package dev.surety.harness.check;

/** The recorded end of an obligation, as far as the provider's log has to agree with it. */
enum Outcome {
  OPEN("open_count"),
  FULFILLED("fulfilled_count"),
  EXPIRED("expired_count"),
  DECLINED("failed_count"),
  INVALID("failed_count"),
  UNKNOWN("failed_count");

  final String countName;

  Outcome(String countName) {
    this.countName = countName;
  }
}
