package dev.surety.worker.fields;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import dev.surety.sdk.json.SortedMarks;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Set;

/** State values as trees. A number keeps its spelling, from which its Java class can follow. */
final class StateTrees {
  private static final JsonNodeFactory NODES = JsonNodeFactory.instance;
  private static final ObjectMapper MAPPER =
      new ObjectMapper(
          JsonFactory.builder()
              .disable(JsonFactory.Feature.FAIL_ON_SYMBOL_HASH_OVERFLOW)
              .streamReadConstraints(
                  StreamReadConstraints.builder()
                      .maxNumberLength(Integer.MAX_VALUE)
                      .maxNameLength(Integer.MAX_VALUE)
                      .build())
              .build());

  /** A container that was parsed with the mark of a sorted map or set. */
  private interface MarkedNode {}

  @SuppressWarnings("unchecked") // It inherits Jackson's unchecked override of deepCopy.
  private static final class MarkedObject extends ObjectNode implements MarkedNode {
    private static final long serialVersionUID = 1;

    MarkedObject() {
      super(NODES);
    }
  }

  @SuppressWarnings("unchecked") // It inherits Jackson's unchecked override of deepCopy.
  private static final class MarkedArray extends ArrayNode implements MarkedNode {
    private static final long serialVersionUID = 1;

    MarkedArray() {
      super(NODES);
    }
  }

  private StateTrees() {}

  static JsonNode parseTree(byte[] json) {
    try (JsonParser parser = MAPPER.createParser(json)) {
      parser.nextToken();
      return readValue(parser, json);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * A kept field has its stored marks. The rest of the tree has lost the marks of sorted
   * containers, so it gets them again if it {@code hasMarks}.
   */
  static byte[] encodeTree(ValueNode root, boolean hasMarks) {
    Set<Object> sortedNodes = Collections.newSetFromMap(new IdentityHashMap<>());
    if (hasMarks) {
      collectSortedNodes(root, sortedNodes);
    }
    return SortedMarks.writeValue(
        MAPPER.writer(),
        root.json,
        node -> node instanceof MarkedNode || sortedNodes.contains(node));
  }

  private static void collectSortedNodes(ValueNode node, Set<Object> sortedNodes) {
    if (SortedMarks.isSorted(node.instance)) {
      sortedNodes.add(node.json);
    }
    node.getChildren().forEach(child -> collectSortedNodes(child, sortedNodes));
  }

  /** Returns a scalar that stands for {@code tree} in comparisons. */
  static JsonNode createText(JsonNode tree) {
    return NODES.textNode(tree.toString());
  }

  private static JsonNode readValue(JsonParser parser, byte[] json) throws IOException {
    return switch (parser.currentToken()) {
      case START_OBJECT -> {
        ObjectNode object =
            SortedMarks.isMarked(parser, json) ? new MarkedObject() : NODES.objectNode();
        for (String name; (name = parser.nextFieldName()) != null; ) {
          parser.nextToken();
          object.set(name, readValue(parser, json));
        }
        yield object;
      }
      case START_ARRAY -> {
        ArrayNode array =
            SortedMarks.isMarked(parser, json) ? new MarkedArray() : NODES.arrayNode();
        while (parser.nextToken() != JsonToken.END_ARRAY) {
          array.add(readValue(parser, json));
        }
        yield array;
      }
      case VALUE_STRING -> NODES.textNode(parser.getText());
      case VALUE_TRUE, VALUE_FALSE -> NODES.booleanNode(parser.getBooleanValue());
      case VALUE_NULL -> NODES.nullNode();
      default -> NODES.rawValueNode(new RawValue(parser.getText()));
    };
  }
}
