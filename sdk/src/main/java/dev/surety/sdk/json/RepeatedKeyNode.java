package dev.surety.sdk.json;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.HashSet;
import java.util.Set;

/**
 * An object whose JSON had a key twice, with one value. Jackson writes a type id that is also a
 * property that way, and sets the property only from the second copy.
 */
@SuppressWarnings("unchecked") // ObjectNode.deepCopy narrows a generic return type.
final class RepeatedKeyNode extends ObjectNode {
  private static final long serialVersionUID = 1;

  private final transient Set<String> repeatedKeys = new HashSet<>();

  private RepeatedKeyNode(ObjectNode object) {
    super(JsonNodeFactory.instance);
    setAll(object);
  }

  /** Returns the node that replaces {@code object}. */
  static ObjectNode markKey(ObjectNode object, String key) {
    RepeatedKeyNode node =
        object instanceof RepeatedKeyNode marked ? marked : new RepeatedKeyNode(object);
    node.repeatedKeys.add(key);
    return node;
  }

  static boolean occursIn(JsonNode tree) {
    return tree instanceof RepeatedKeyNode
        || (tree.isContainerNode() && tree.valueStream().anyMatch(RepeatedKeyNode::occursIn));
  }

  /** Returns the JSON of {@code tree} with both copies of each repeated key. */
  static byte[] writeOriginal(JsonNode tree) throws IOException {
    var output = new ByteArrayOutputStream();
    try (JsonGenerator json = DataCodec.getMapper().createGenerator(output)) {
      writeNode(json, tree);
    }
    return output.toByteArray();
  }

  private static void writeNode(JsonGenerator json, JsonNode tree) throws IOException {
    if (tree.isObject()) {
      json.writeStartObject();
      for (var member : tree.properties()) {
        // A type id is a scalar. Nested containers would double the output at each level.
        if (tree instanceof RepeatedKeyNode node
            && node.repeatedKeys.contains(member.getKey())
            && member.getValue().isValueNode()) {
          json.writeObjectField(member.getKey(), member.getValue());
        }
        json.writeFieldName(member.getKey());
        writeNode(json, member.getValue());
      }
      json.writeEndObject();
    } else if (tree.isArray()) {
      json.writeStartArray();
      for (JsonNode element : tree) {
        writeNode(json, element);
      }
      json.writeEndArray();
    } else {
      json.writeTree(tree);
    }
  }
}
