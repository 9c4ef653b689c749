package dev.surety.sdk.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.surety.sdk.Json;
import dev.surety.sdk.StateKey;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Writes or reads the values of generated classes, through the public API alone. Each process's
 * file starts with its date, and then has one {@link Row} for each value and use.
 */
final class GeneratedValueProcess {
  /** {@code json} is empty if the write was refused. {@code text} is the value or the error. */
  record Row(String className, String use, String json, String text) {
    static Row parseLine(String line) {
      String[] columns = line.split("\t", -1);
      return new Row(columns[0], columns[1], columns[2], columns[3]);
    }

    String formatLine() {
      return String.join("\t", className, use, json, text.replaceAll("\\s", " "));
    }
  }

  private GeneratedValueProcess() {}

  /** The arguments are {@code write OUTPUT CLASS...} or {@code read OUTPUT INPUT}. */
  public static void main(String[] arguments) throws Exception {
    List<String> lines = new ArrayList<>();
    lines.add(LocalDate.now(ZoneId.systemDefault()).toString());
    if (arguments[0].equals("write")) {
      for (String className : List.of(arguments).subList(2, arguments.length)) {
        for (Object value :
            (List<?>) Class.forName(className).getMethod("createValues").invoke(null)) {
          lines.add(writeValue("state", value).formatLine());
          lines.add(writeValue("data", value).formatLine());
        }
      }
    } else {
      List<String> input = Files.readAllLines(Path.of(arguments[2]));
      for (String line : input.subList(1, input.size())) {
        lines.add(readValue(Row.parseLine(line)).formatLine());
      }
    }
    Files.write(Path.of(arguments[1]), lines);
  }

  @SuppressWarnings("unchecked")
  private static Row writeValue(String use, Object value) {
    String className = value.getClass().getName();
    try {
      byte[] json =
          use.equals("state")
              ? StateKey.of("key", (Class<Object>) value.getClass()).encodeValue(value)
              : Json.encodeData("data", value);
      return new Row(className, use, new String(json, UTF_8), describeValue(value));
    } catch (IllegalArgumentException refusal) {
      return new Row(className, use, "", String.valueOf(refusal.getMessage()));
    }
  }

  private static Row readValue(Row row) throws ClassNotFoundException {
    if (row.json.isEmpty()) {
      return row;
    }
    Class<?> type = Class.forName(row.className);
    byte[] json = row.json.getBytes(UTF_8);
    String text;
    try {
      if (row.use.equals("state")) {
        text = describeValue(StateKey.of("key", type).decodeValue(json));
      } else {
        // An event is read from its bytes, and a timer from a tree.
        text = describeValue(Json.decode("data", json, type));
        String timerText = describeValue(Json.convert("data", Json.decodeTree("data", json), type));
        text = timerText.equals(text) ? text : text + ", but as timer data " + timerText;
      }
    } catch (IllegalArgumentException e) {
      text = "unreadable: " + e.getMessage();
    }
    return new Row(row.className, row.use, row.json, text);
  }

  /** Lists every field, without the binding's own comparison. */
  @SuppressWarnings("JavaUtilDate")
  private static String describeValue(@Nullable Object value) {
    return switch (value) {
      case null -> "null";
      case String text -> '"' + text + '"';
      case Date date -> date.toInstant().toString();
      case Set<?> set -> set.stream().map(it -> describeValue(it)).sorted().toList().toString();
      case Collection<?> list -> list.stream().map(it -> describeValue(it)).toList().toString();
      case Map<?, ?> map -> {
        Map<String, String> entries = new TreeMap<>();
        map.forEach((key, entry) -> entries.put(describeValue(key), describeValue(entry)));
        yield entries.toString();
      }
      case Object array when array.getClass().isArray() ->
          describeValue(
              IntStream.range(0, Array.getLength(array))
                  .mapToObj(it -> Array.get(array, it))
                  .toList());
      default -> value.getClass().getModule().isNamed() ? value.toString() : describeFields(value);
    };
  }

  private static String describeFields(Object value) {
    Map<String, @Nullable Object> fields = new TreeMap<>();
    for (Field field : value.getClass().getDeclaredFields()) {
      field.setAccessible(true);
      try {
        fields.put(field.getName(), field.get(value));
      } catch (IllegalAccessException e) {
        throw new IllegalStateException(field + ": is not accessible", e);
      }
    }
    return describeValue(fields);
  }
}
