package dev.surety.harness.conformance;

/** The worker has broken a rule. The message says what was observed. */
final class RuleViolation extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final Rule rule;

  RuleViolation(Rule rule, String detail) {
    super(detail);
    this.rule = rule;
  }

  Rule getRule() {
    return rule;
  }
}
