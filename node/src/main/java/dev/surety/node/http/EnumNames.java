package dev.surety.node.http;

import com.google.protobuf.ProtocolMessageEnum;
import dev.surety.core.record.WireNames;
import dev.surety.node.http.event.Refusals;
import java.util.List;

/** Parses the names by which users see protobuf enum values. */
public final class EnumNames {
  private EnumNames() {}

  public static <E extends Enum<E> & ProtocolMessageEnum> E parseName(
      String field, String name, List<E> values) {
    List<String> names = values.stream().map(WireNames::getName).toList();
    int index = names.indexOf(name);
    if (index < 0) {
      throw Refusals.createUnexpected(field, "one of " + String.join(", ", names), name);
    }
    return values.get(index);
  }
}
