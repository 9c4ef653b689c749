package dev.surety.core.record;

import com.google.protobuf.ProtocolMessageEnum;
import java.util.Locale;

/** The names by which users see protobuf enum values. */
public final class WireNames {
  private WireNames() {}

  /** Returns "outcome_unknown" for Cause.CAUSE_OUTCOME_UNKNOWN: the name without its type. */
  public static <E extends Enum<E> & ProtocolMessageEnum> String getName(E value) {
    String typeName = value.getDeclaringClass().getSimpleName();
    long wordCount = typeName.chars().filter(Character::isUpperCase).count();
    return value.name().substring(typeName.length() + (int) wordCount).toLowerCase(Locale.ROOT);
  }
}
