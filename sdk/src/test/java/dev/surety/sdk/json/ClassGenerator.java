package dev.surety.sdk.json;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Generates the source of classes from shapes, inclusions and boundary values. */
final class ClassGenerator {
  /**
   * Its source declares the class {@code name}, whose {@code createValues()} returns instances.
   *
   * @param mayBeRefused whether the manual allows the refusal of an instance
   */
  record GeneratedClass(String name, String source, boolean mayBeRefused) {}

  private enum Shape {
    RECORD,
    RECORD_WITH_DEFAULTS,
    CREATOR,
    PUBLIC_FIELDS,
    SETTERS,
    BUILDER
  }

  /** {@code values} are Java expressions. Those with {@code now()} differ between the two JVMs. */
  private record PropertyType(String name, List<String> values) {
    PropertyType(String name, String... values) {
      this(name, List.of(values));
    }

    boolean isPrimitive() {
      return name.matches("[a-z]+");
    }
  }

  private record Property(
      String name, PropertyType type, String initialValue, String inclusion, boolean skipsNull) {
    String formatParameter() {
      return type.name + " " + name;
    }

    String formatNulls() {
      return skipsNull ? "@JsonSetter(nulls = Nulls.SKIP) " : "";
    }
  }

  private static final String HEADER =
      """
      import com.fasterxml.jackson.annotation.*;
      import com.fasterxml.jackson.annotation.JsonInclude.Include;
      import com.fasterxml.jackson.databind.*;
      import com.fasterxml.jackson.databind.annotation.*;
      import java.math.*;
      import java.time.*;
      import java.util.*;
      """;
  private static final String FILTER =
      "public static class OmitAll { public boolean equals(Object value) { return true; } }";
  private static final String TODAY = "LocalDate.now()";
  private static final String EPOCH_DAY = TODAY + ".toEpochDay()";
  private static final int VALUE_COUNT = 8;
  private static final List<PropertyType> TYPES =
      List.of(
          new PropertyType("int", "0", "-1", "Integer.MIN_VALUE", "(int) " + EPOCH_DAY),
          new PropertyType("long", "0L", "Long.MAX_VALUE", EPOCH_DAY),
          new PropertyType("double", "0.0", "-0.0", "0.1", "Double.NaN", "Double.MIN_VALUE"),
          new PropertyType("boolean", "false", "true", EPOCH_DAY + " % 2 == 0"),
          new PropertyType("char", "(char) 0", "'a'"),
          new PropertyType("Long", "0L", "Long.MIN_VALUE", EPOCH_DAY),
          new PropertyType("Boolean", "false", "true"),
          new PropertyType("String", "\"\"", "\" \"", "\"null\"", TODAY + ".toString()"),
          new PropertyType("BigDecimal", "BigDecimal.ZERO", "new BigDecimal(\"0.00\")"),
          new PropertyType("UUID", "new UUID(0, 0)", "new UUID(0, " + EPOCH_DAY + ")"),
          new PropertyType("Date", "new Date(0)", "new Date(" + EPOCH_DAY + ")"),
          new PropertyType("LocalDate", "LocalDate.EPOCH", TODAY),
          new PropertyType("Instant", "Instant.EPOCH", "Instant.ofEpochSecond(-1, 1)"),
          new PropertyType("Duration", "Duration.ZERO", "Duration.ofNanos(1)"),
          new PropertyType("DayOfWeek", "DayOfWeek.MONDAY", TODAY + ".getDayOfWeek()"),
          new PropertyType("Optional<String>", "Optional.empty()", "Optional.of(\"\")"),
          new PropertyType("byte[]", "new byte[0]", "new byte[1]"),
          new PropertyType("long[]", "new long[0]", "new long[] {" + EPOCH_DAY + "}"),
          new PropertyType("List<String>", "List.of()", "Arrays.asList(\"\", null)"),
          new PropertyType("Set<String>", "Set.of()", "new HashSet<>(List.of(\"BB\", \"Aa\"))"),
          new PropertyType(
              "Map<String, Long>",
              "Map.of()",
              "Map.of(\"a\", 0L)",
              "Collections.singletonMap(\"a\", null)"),
          new PropertyType("Map<String, List<Long>>", "Map.of(\"a\", List.of())"));
  private static final List<String> INCLUSIONS =
      List.of(
          "USE_DEFAULTS", "ALWAYS", "NON_NULL", "NON_ABSENT", "NON_EMPTY", "NON_DEFAULT", "CUSTOM");
  private static final List<String> CLASS_FORMATS =
      List.of(
          "@JsonFormat(shape = JsonFormat.Shape.ARRAY)",
          "@JsonNaming(PropertyNamingStrategies.SnakeCaseStrategy.class)",
          "@JsonTypeInfo(use = JsonTypeInfo.Id.NAME)",
          "@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, include = JsonTypeInfo.As.WRAPPER_OBJECT)",
          "@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, include = JsonTypeInfo.As.WRAPPER_ARRAY)");

  private final Random random;
  private final List<GeneratedClass> classes = new ArrayList<>();

  /** Whether the current class has a null that JSON may not carry, or nests such a class. */
  private boolean mayBeRefused;

  private ClassGenerator(long seed) {
    random = new Random(seed);
  }

  static List<GeneratedClass> generateClasses(long seed, int classCount) {
    var generator = new ClassGenerator(seed);
    for (int index = 0; index < classCount; index++) {
      generator.classes.add(generator.generateClass("Generated" + index));
    }
    return generator.classes;
  }

  private GeneratedClass generateClass(String name) {
    mayBeRefused = false;
    Shape shape = pickElement(List.of(Shape.values()));
    String inclusion = generateInclusion();
    // A builder has its own names, and Jackson supports no array shape for one.
    String format =
        shape != Shape.BUILDER && random.nextInt(3) == 0 ? pickElement(CLASS_FORMATS) : "";
    List<Property> properties =
        IntStream.range(0, 1 + random.nextInt(4))
            .mapToObj(index -> generateProperty("itemNo" + index))
            .toList();
    String values =
        IntStream.range(0, VALUE_COUNT)
            .mapToObj(
                index ->
                    joinProperties(
                        properties, ", ", each -> generateArgument(shape, inclusion, each)))
            .map(arguments -> "new %s(%s)".formatted(name, arguments))
            .collect(joining(",\n"));
    String source =
        "%s%s %s %s%n%s%npublic static List<%s> createValues() { return List.of(%n%s); }%n}%n"
            .formatted(
                HEADER,
                inclusion,
                format,
                formatClass(shape, name, properties),
                FILTER,
                name,
                values)
            .replace("OmitAll.class", name + ".OmitAll.class");
    return new GeneratedClass(name, source, mayBeRefused);
  }

  private Property generateProperty(String name) {
    PropertyType type =
        classes.isEmpty() || random.nextInt(6) > 0 ? pickElement(TYPES) : generateNestedType();
    return new Property(
        name, type, generateValue(type), generateInclusion(), random.nextInt(12) == 0);
  }

  /** Only the first classes are nested, which bounds the depth of a value. */
  private PropertyType generateNestedType() {
    GeneratedClass nested = classes.get(random.nextInt(1 + classes.size() / 8));
    mayBeRefused |= nested.mayBeRefused;
    String value = "%s.createValues().get(%d)".formatted(nested.name, random.nextInt(VALUE_COUNT));
    return pickElement(
        List.of(
            new PropertyType(nested.name, value),
            new PropertyType("List<" + nested.name + ">", "List.of(" + value + ")"),
            new PropertyType("Map<String, " + nested.name + ">", "Map.of(\"a\", " + value + ")")));
  }

  private String generateInclusion() {
    return random.nextBoolean()
        ? ""
        : "@JsonInclude(value = Include.%s, content = Include.%s, valueFilter = OmitAll.class, contentFilter = OmitAll.class) "
            .formatted(pickElement(INCLUSIONS), pickElement(INCLUSIONS));
  }

  private String generateValue(PropertyType type) {
    return !type.isPrimitive() && random.nextInt(4) == 0
        ? "(" + type.name + ") null"
        : pickElement(type.values);
  }

  private String generateArgument(Shape shape, String classInclusion, Property property) {
    String value = random.nextInt(3) == 0 ? property.initialValue : generateValue(property.type);
    boolean hasInitialValue = shape.compareTo(Shape.PUBLIC_FIELDS) >= 0;
    if (property.type.name.startsWith("Optional") && !value.startsWith("Optional.of")) {
      mayBeRefused |= hasInitialValue && property.skipsNull;
      return "Optional.empty()"; // Data reads a null Optional as an empty one.
    }
    if (value.endsWith(") null") && hasInitialValue && !property.initialValue.equals(value)) {
      mayBeRefused |=
          property.skipsNull
              || (classInclusion + property.inclusion).contains("value = Include.NON_NULL");
    }
    return value;
  }

  /** Returns the declaration and the members, without the closing brace. */
  private static String formatClass(Shape shape, String name, List<Property> properties) {
    String components = joinProperties(properties, ", ", it -> it.inclusion + it.formatParameter());
    String parameters = joinProperties(properties, ", ", Property::formatParameter);
    String assignments =
        joinProperties(properties, " ", it -> "this." + it.name + " = " + it.name + ";");
    String constructors =
        "public %s() {} %s(%s) { %s }".formatted(name, name, parameters, assignments);
    String fields = formatMembers(properties, "private TYPE FIELD = INITIAL;");
    String getters = formatMembers(properties, "INCLUSION public TYPE getNAME() { return FIELD; }");
    String start = "public class " + name + " {\n";
    return switch (shape) {
      case RECORD -> "public record %s(%s) {".formatted(name, components);
      case RECORD_WITH_DEFAULTS ->
          "public record %s(%s) { public %s() { this(%s); }"
              .formatted(
                  name, components, name, joinProperties(properties, ", ", Property::initialValue));
      case CREATOR ->
          "%s%s%s public %s() {} @JsonCreator %s(%s) { %s }"
              .formatted(
                  start,
                  fields,
                  getters,
                  name,
                  name,
                  joinProperties(
                      properties,
                      ", ",
                      it -> "@JsonProperty(\"" + it.name + "\") " + it.formatParameter()),
                  assignments);
      case PUBLIC_FIELDS ->
          start
              + formatMembers(properties, "INCLUSION NULLS public TYPE FIELD = INITIAL;")
              + constructors;
      case SETTERS ->
          start
              + fields
              + getters
              + constructors
              + formatMembers(
                  properties, "NULLS public void setNAME(TYPE value) { FIELD = value; }");
      case BUILDER ->
          "@JsonDeserialize(builder = %s.Builder.class) %s%s%s%s public static class Builder { %s%s public %s build() { return new %s(%s); } }"
              .formatted(
                  name,
                  start,
                  fields,
                  getters,
                  constructors,
                  fields,
                  formatMembers(
                      properties,
                      "NULLS public Builder withNAME(TYPE value) { FIELD = value; return this; }"),
                  name,
                  name,
                  joinProperties(properties, ", ", Property::name));
    };
  }

  private static String formatMembers(List<Property> properties, String template) {
    return joinProperties(
        properties,
        "",
        property ->
            template
                    .replace("TYPE", property.type.name)
                    .replace("FIELD", property.name)
                    .replace("NAME", "I" + property.name.substring(1))
                    .replace("NULLS", property.formatNulls())
                    .replace("INCLUSION", property.inclusion)
                    .replace("INITIAL", property.initialValue)
                + "\n");
  }

  private static String joinProperties(
      List<Property> properties, String delimiter, Function<Property, String> formatter) {
    return properties.stream().map(formatter).collect(joining(delimiter));
  }

  private <T> T pickElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
