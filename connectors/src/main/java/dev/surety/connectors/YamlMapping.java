package dev.surety.connectors;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import dev.surety.protocol.Limits;
import dev.surety.sdk.Json;
import java.io.Reader;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.yaml.snakeyaml.DumperOptions.FlowStyle;
import org.yaml.snakeyaml.LoaderOptions;
import org.yaml.snakeyaml.error.MarkedYAMLException;
import org.yaml.snakeyaml.error.YAMLException;
import org.yaml.snakeyaml.nodes.MappingNode;
import org.yaml.snakeyaml.nodes.Node;
import org.yaml.snakeyaml.nodes.NodeTuple;
import org.yaml.snakeyaml.nodes.ScalarNode;
import org.yaml.snakeyaml.nodes.SequenceNode;
import org.yaml.snakeyaml.nodes.Tag;

/** A YAML mapping whose errors name the path and line. Scalars stay text until they are parsed. */
final class YamlMapping {

  /** A typo such as "token:VALUE" makes a secret part of a key, or of the preceding value. */
  private static final Pattern JOINED_VALUE =
      Pattern.compile("(?s)(?<=[A-Za-z])(?:[:=]|\\s+(?=\\S)).+");

  /** Names of providers and accounts may contain ":" too, and are needed in a path. */
  private static final Pattern JOINED_SECRET =
      Pattern.compile("(?is)(?<=token|secret|key|password)[:=\\s].+");

  private static final Pattern KEY_FORMAT = Pattern.compile("[A-Za-z_-]{1,32}");
  private static final Pattern JSON_LITERAL =
      Pattern.compile("true|false|null|-?(0|[1-9][0-9]*)(\\.[0-9]+)?");
  private static final String REDACTED = "[redacted]";

  private final String path;
  private final int line;
  private final Map<String, NodeTuple> entries = new LinkedHashMap<>();

  private YamlMapping(String path, int line) {
    this.path = path;
    this.line = line;
  }

  static YamlMapping parseDocument(Reader reader) {
    return parseDocument(reader, Long.MAX_VALUE);
  }

  /** Refuses a document that a node with {@code maxHeapBytes} could not apply. */
  static YamlMapping parseDocument(Reader reader, long maxHeapBytes) {
    var options = new LoaderOptions();
    options.setCodePointLimit(Limits.MAX_CONFIGURATION_BYTES);
    Node root;
    try {
      root = new CompactComposer(reader, options, maxHeapBytes).getSingleNode();
    } catch (MarkedYAMLException e) {
      // The exception's own message quotes the line, which could hold a pasted secret.
      String problem =
          e.getProblem()
              .replaceFirst("(?s)(?<=undefined alias|tag handle|tag is not allowed).*", "");
      throw new ConfigurationException(
          "line %d: invalid YAML: %s".formatted(e.getProblemMark().getLine() + 1, problem));
    } catch (YAMLException e) {
      throw new ConfigurationException("cannot read the text as UTF-8 YAML: " + e.getMessage());
    }
    var document = new YamlMapping("", 1);
    if (root != null) {
      document.addEntries(root);
    }
    return document;
  }

  Set<String> getKeys() {
    return entries.keySet();
  }

  void rejectUnknownKeys(Collection<String> knownKeys) {
    for (Map.Entry<String, NodeTuple> entry : entries.entrySet()) {
      String key = entry.getKey();
      if (!knownKeys.contains(key)) {
        // A key without a value may be a misplaced value.
        boolean printable = KEY_FORMAT.matcher(key).matches() && hasValue(entry.getValue());
        throw createError(
            getLine(key),
            getPath(printable ? key : REDACTED),
            "unknown key, expected one of " + new TreeSet<>(knownKeys));
      }
    }
  }

  /** Returns an empty mapping if {@code key} is absent. */
  YamlMapping getMapping(String key) {
    var mapping = new YamlMapping(getPath(key), getLine(key));
    NodeTuple entry = entries.get(key);
    if (entry != null) {
      if (!hasValue(entry)) {
        // A key without a value may be a misplaced value.
        throw createError(
            getLine(key),
            getPath(KEY_FORMAT.matcher(key).matches() ? key : REDACTED),
            "has no value; indent its keys below it, give {} or remove the key");
      }
      mapping.addEntries(entry.getValueNode());
    }
    return mapping;
  }

  /** Adds the path and line to an IllegalArgumentException of {@code parser}. */
  <T> Optional<T> parseValue(String key, Function<String, T> parser) {
    return Optional.ofNullable(entries.get(key))
        .map(entry -> parseScalar(key, entry.getValueNode(), parser));
  }

  /**
   * Like {@link #parseValue}, but passes a mapping of up to {@code maxDepth} levels as compact
   * JSON.
   */
  <T> Optional<T> parseValueOrMapping(String key, int maxDepth, Function<String, T> parser) {
    NodeTuple entry = entries.get(key);
    return entry != null && entry.getValueNode() instanceof MappingNode
        ? Optional.of(getMapping(key).toJson(maxDepth - 1))
            .map(json -> parseMapping(key, entry, json, parser))
        : parseValue(key, parser);
  }

  private <T> T parseMapping(
      String key, NodeTuple entry, ObjectNode json, Function<String, T> parser) {
    try {
      return parser.apply(json.toString());
    } catch (IllegalArgumentException e) {
      String problem = String.valueOf(e.getMessage());
      throw createError(findLine(entry, problem), getPath(key), problem);
    }
  }

  /** Returns the line of the deepest key below {@code entry} in the path that starts a problem. */
  private static int findLine(NodeTuple entry, String problem) {
    if (entry.getValueNode() instanceof MappingNode mapping) {
      for (NodeTuple child : mapping.getValue()) {
        String key = ((ScalarNode) child.getKeyNode()).getValue();
        if (problem.startsWith(key + '.')) {
          return findLine(child, problem.substring(key.length() + 1));
        } else if (problem.startsWith(key + ':') || problem.startsWith(key + '[')) {
          return getKeyLine(child);
        }
      }
    }
    return getKeyLine(entry);
  }

  private ObjectNode toJson(int remainingDepth) {
    ObjectNode result = JsonNodeFactory.instance.objectNode();
    new TreeMap<>(entries)
        .forEach(
            (key, entry) -> result.set(key, toJson(key, entry.getValueNode(), remainingDepth)));
    return result;
  }

  /** YAML versions disagree on the type of other spellings, such as yes and 010, so they fail. */
  private JsonNode toJson(String key, Node node, int remainingDepth) {
    if (remainingDepth > 0 && node instanceof SequenceNode sequence) {
      return JsonNodeFactory.instance
          .arrayNode()
          .addAll(
              sequence.getValue().stream()
                  .map(item -> toJson(key, item, remainingDepth - 1))
                  .toList());
    }
    if (remainingDepth > 0 && node instanceof MappingNode) {
      var mapping = new YamlMapping(getPath(key), getLine(key));
      mapping.addEntries(node);
      return mapping.toJson(remainingDepth - 1);
    }
    if (!(node instanceof ScalarNode scalar)) {
      throw createError(key, "expected a single value, actual a " + node.getNodeId());
    }
    String text = scalar.getValue();
    if (scalar.getTag().equals(Tag.STR)) {
      return TextNode.valueOf(text);
    }
    if (text.isEmpty()) {
      throw createError(key, "has no value. Quote a value that starts with \"{\"");
    }
    if (!JSON_LITERAL.matcher(text).matches()) {
      throw createError(
          key,
          "expected true, false, null, a decimal number or a quoted string, actual \""
              + text
              + '"');
    }
    return evaluateAt(key, () -> Json.decodeTree(key, text.getBytes(UTF_8)));
  }

  <T> List<T> parseList(String key, Function<String, T> parser) {
    NodeTuple entry = entries.get(key);
    if (entry == null) {
      return List.of();
    }
    if (!(entry.getValueNode() instanceof SequenceNode sequence)) {
      throw createError(key, "expected a list");
    }
    return sequence.getValue().stream().map(item -> parseScalar(key, item, parser)).toList();
  }

  /** Adds the path and line of {@code key} to an IllegalArgumentException of {@code action}. */
  <T> T evaluateAt(String key, Supplier<T> action) {
    try {
      return action.get();
    } catch (IllegalArgumentException e) {
      throw createError(key, String.valueOf(e.getMessage()));
    }
  }

  /** Covers the value of {@code key}, apart from comments, quoting and the order of keys. */
  long computeDigest(String key) {
    Node value = Objects.requireNonNull(entries.get(key)).getValueNode();
    return UUID.nameUUIDFromBytes(formatCanonically(value).getBytes(UTF_8))
        .getLeastSignificantBits();
  }

  private static String formatCanonically(Node node) {
    return switch (node) {
      case ScalarNode scalar -> scalar.getValue().length() + ":" + scalar.getValue();
      case SequenceNode sequence ->
          sequence.getValue().stream().map(YamlMapping::formatCanonically).toList().toString();
      case MappingNode mapping ->
          mapping.getValue().stream()
              .map(
                  entry ->
                      formatCanonically(entry.getKeyNode())
                          + formatCanonically(entry.getValueNode()))
              .sorted()
              .collect(Collectors.joining(",", "{", "}"));
      default -> throw new IllegalArgumentException("node: unexpected " + node.getNodeId());
    };
  }

  /** Returns an error about the mapping as a whole. */
  ConfigurationException createError(String problem) {
    return createError(line, path.isEmpty() ? "document" : path, problem);
  }

  ConfigurationException createError(String key, String problem) {
    return createError(getLine(key), getPath(key), problem);
  }

  private <T> T parseScalar(String key, Node node, Function<String, T> parser) {
    if (!(node instanceof ScalarNode scalar)) {
      throw createError(key, "expected a single value, actual a " + node.getNodeId());
    }
    if (scalar.getTag().equals(Tag.NULL) || scalar.getValue().isEmpty()) {
      throw createError(key, "has no value; give one or remove the key");
    }
    String text = scalar.getValue();
    try {
      return parser.apply(text);
    } catch (IllegalArgumentException e) {
      throw createError(key, String.valueOf(e.getMessage()).replace(text, redactJoinedValue(text)));
    }
  }

  private void addEntries(Node node) {
    String name = path.isEmpty() ? "document" : path;
    if (!(node instanceof MappingNode mapping)) {
      throw createError(line, name, "expected a mapping, actual a " + node.getNodeId());
    }
    for (NodeTuple entry : mapping.getValue()) {
      if (!(entry.getKeyNode() instanceof ScalarNode key)) {
        throw createError(getKeyLine(entry), name, "expected text as the key");
      }
      if (mapping.getFlowStyle() == FlowStyle.FLOW
          && key.isPlain()
          && !hasValue(entry)
          && key.getValue().contains(":")) {
        throw createError(
            getKeyLine(entry),
            name,
            "expected a space after the \":\" of a key, or quotes around a name that contains one");
      }
      NodeTuple first = entries.put(key.getValue(), entry);
      if (first != null) {
        throw createError(
            getKeyLine(entry),
            getPath(redactJoinedValue(key.getValue())),
            "duplicate key, first on line " + getKeyLine(first));
      }
    }
  }

  private String getPath(String key) {
    String name = JOINED_SECRET.matcher(key).replaceFirst(' ' + REDACTED);
    return path.isEmpty() ? name : path + '.' + name;
  }

  private int getLine(String key) {
    NodeTuple entry = entries.get(key);
    return entry == null ? line : getKeyLine(entry);
  }

  private static boolean hasValue(NodeTuple entry) {
    return !entry.getValueNode().getTag().equals(Tag.NULL);
  }

  private static String redactJoinedValue(String text) {
    return JOINED_VALUE.matcher(text).replaceFirst(' ' + REDACTED);
  }

  private static int getKeyLine(NodeTuple entry) {
    return entry.getKeyNode().getStartMark().getLine() + 1;
  }

  private static ConfigurationException createError(int line, String path, String problem) {
    return new ConfigurationException("line " + line + ": " + path + ": " + problem);
  }
}
