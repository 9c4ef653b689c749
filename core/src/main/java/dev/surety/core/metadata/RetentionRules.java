package dev.surety.core.metadata;

import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.ErrorCode;
import dev.surety.protocol.InputValidator;
import dev.surety.protocol.InvalidInputException;
import dev.surety.protocol.MetadataCommand;
import dev.surety.protocol.RetentionRule;
import dev.surety.protocol.Rule;
import java.util.SortedMap;
import java.util.TreeMap;

/** Sets and removes the retention rules of stream prefixes. */
public final class RetentionRules {
  public static final long MAX_PERIOD_SECONDS = 36_500L * 86_400;

  public static final String UPGRADE_MESSAGE =
      "Retention needs feature version 3. Finish upgrading the nodes";

  private static final int MAX_RULE_COUNT = 256;

  private RetentionRules() {}

  static void changeRules(ClusterMetadata.Builder next, MetadataCommand command) {
    if (!Rule.RETENTION.holdsAt(command.getFeatureVersion())) {
      throw new InvalidInputException(ErrorCode.ERROR_CODE_CONFLICT, UPGRADE_MESSAGE);
    }
    SortedMap<String, RetentionRule> rules = new TreeMap<>();
    next.getConfiguration()
        .getRetentionRulesList()
        .forEach(rule -> rules.put(rule.getPrefix(), rule));
    if (command.hasSetRetentionRule()) {
      RetentionRule rule = command.getSetRetentionRule();
      validateRule(rule);
      rules.put(rule.getPrefix(), rule);
    } else if (rules.remove(command.getRemoveRetentionPrefix()) == null) {
      throw new InvalidInputException(
          ErrorCode.ERROR_CODE_NOT_FOUND,
          "prefix: \"%s\" has no retention rule".formatted(command.getRemoveRetentionPrefix()));
    }
    if (rules.size() > MAX_RULE_COUNT) {
      throw new InvalidInputException(
          ErrorCode.ERROR_CODE_CONFLICT, "retention rules: the limit is " + MAX_RULE_COUNT);
    }
    next.getConfigurationBuilder().clearRetentionRules().addAllRetentionRules(rules.values());
  }

  private static void validateRule(RetentionRule rule) {
    if (!rule.getPrefix().isEmpty()) {
      InputValidator.validateName("prefix", rule.getPrefix());
    }
    long retentionMs = rule.getRetentionMs();
    long deduplicationMs = rule.getDeduplicationMs();
    if (Math.min(retentionMs, deduplicationMs) < 0
        || Math.max(retentionMs, deduplicationMs) > MAX_PERIOD_SECONDS * 1000) {
      throw new InvalidInputException(
          "retention_seconds and deduplication_seconds: expected at most " + MAX_PERIOD_SECONDS);
    }
    if (deduplicationMs > 0 && (retentionMs == 0 || deduplicationMs < retentionMs)) {
      throw new InvalidInputException(
          "deduplication_seconds: expected at least the retention, which %s, actual %d"
              .formatted(
                  retentionMs == 0 ? "has no end" : "is " + retentionMs / 1000,
                  deduplicationMs / 1000));
    }
  }
}
