package dev.surety.protocol;

import java.util.List;
import java.util.Set;

/** Compares two definitions of one processor. */
public final class Declarations {
  private Declarations() {}

  /** Whether code of either definition can take the other's events and state. */
  public static boolean areCompatible(ProcessorDefinition first, ProcessorDefinition second) {
    return first.getStateVersion() == second.getStateVersion() && haveSameTypes(first, second);
  }

  public static boolean haveSameTypes(ProcessorDefinition first, ProcessorDefinition second) {
    return Set.copyOf(getPatterns(first)).equals(Set.copyOf(getPatterns(second)));
  }

  /** Whether neither definition can replace the other as the registered one. */
  public static boolean areConflicting(ProcessorDefinition first, ProcessorDefinition second) {
    return first.getStartPosition() != second.getStartPosition()
        || (first.getVersion() == second.getVersion()
            && !(areCompatible(first, second) && haveSameOptionalFields(first, second)));
  }

  /** Returns {@code registered} with each optional declaration that only {@code offered} has. */
  public static ProcessorDefinition addOptionalFields(
      ProcessorDefinition registered, ProcessorDefinition offered) {
    ProcessorDefinition.Builder result = registered.toBuilder();
    if (registered.getTimerNamesCount() == 0) {
      result.addAllTimerNames(offered.getTimerNamesList());
    }
    if (registered.getOnStateVersionChange() == StateChange.STATE_CHANGE_UNDECLARED) {
      result.setOnStateVersionChangeValue(offered.getOnStateVersionChangeValue());
    }
    return result.build();
  }

  /** Whether the processor's state may be discarded and rebuilt from its events. */
  public static boolean allowsRebuild(ProcessorDefinition processor) {
    return processor.getOnStateVersionChange() == StateChange.STATE_CHANGE_REBUILD;
  }

  /** A field that either definition omits is no difference. */
  private static boolean haveSameOptionalFields(
      ProcessorDefinition first, ProcessorDefinition second) {
    ProcessorDefinition fullFirst = addOptionalFields(first, second);
    ProcessorDefinition fullSecond = addOptionalFields(second, first);
    return fullFirst.getOnStateVersionChange() == fullSecond.getOnStateVersionChange()
        && Set.copyOf(fullFirst.getTimerNamesList())
            .equals(Set.copyOf(fullSecond.getTimerNamesList()));
  }

  /** Whether a pattern of {@code timer_names} matches {@code name}. */
  public static boolean declaresTimer(ProcessorDefinition processor, String name) {
    return processor.getTimerNamesList().stream()
        .anyMatch(pattern -> matchesPattern(pattern, name));
  }

  /** {@code pattern} is an exact name, or a prefix that ends in {@code *}. */
  public static boolean matchesPattern(String pattern, String name) {
    return pattern.endsWith("*")
        ? name.regionMatches(0, pattern, 0, pattern.length() - 1)
        : name.equals(pattern);
  }

  /** Returns the event type patterns, with the default made explicit. */
  public static List<String> getPatterns(ProcessorDefinition processor) {
    return processor.getEventTypesCount() == 0 ? List.of("*") : processor.getEventTypesList();
  }
}
