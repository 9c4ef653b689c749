package dev.surety.sdk.json;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.BooleanNode;
import com.fasterxml.jackson.databind.node.DecimalNode;
import com.fasterxml.jackson.databind.node.DoubleNode;
import com.fasterxml.jackson.databind.node.IntNode;
import com.fasterxml.jackson.databind.node.LongNode;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.io.IOException;
import java.util.Map;

/** The {@link PlainCodec} of a JSON tree in event data or a payload. */
final class PlainTreeCodec extends PlainCodec {
  /** Far below Jackson's limit, which also counts the records around the tree. */
  private static final int MAX_DEPTH = 64;

  private final ObjectMapper mapper;
  private final PlainScalarCodec stringCodec;
  private final PlainScalarCodec booleanCodec;

  PlainTreeCodec(ObjectMapper mapper) {
    this.mapper = mapper;
    stringCodec = new PlainScalarCodec(String.class, mapper);
    booleanCodec = new PlainScalarCodec(Boolean.class, mapper);
  }

  @Override
  Object writeValue(Object value, JsonCursor output) throws IOException {
    writeNode((JsonNode) value, output, 0);
    return value;
  }

  @Override
  Object readValue(JsonCursor input) throws IOException {
    return readNode(input, 0);
  }

  @Override
  Object readNullable(JsonCursor input) throws IOException {
    return readValue(input);
  }

  /** A subclass of a node can write anything, so it is a mismatch. */
  private void writeNode(JsonNode node, JsonCursor output, int depth) throws IOException {
    JsonCursor.require(depth < MAX_DEPTH);
    Class<?> type = node.getClass();
    if (type == ObjectNode.class) {
      output.writeByte('{');
      int count = 0;
      for (Map.Entry<String, JsonNode> field : node.properties()) {
        if (count++ > 0) {
          output.writeByte(',');
        }
        JsonCursor.require(output.writeAsciiString(field.getKey()));
        output.writeByte(':');
        writeNode(field.getValue(), output, depth + 1);
      }
      output.writeByte('}');
    } else if (type == ArrayNode.class) {
      output.writeByte('[');
      for (int index = 0; index < node.size(); index++) {
        if (index > 0) {
          output.writeByte(',');
        }
        writeNode(node.get(index), output, depth + 1);
      }
      output.writeByte(']');
    } else if (type == TextNode.class) {
      var unused = stringCodec.writeValue(node.textValue(), output);
    } else if (type == IntNode.class || type == LongNode.class) {
      output.writeLong(node.longValue());
    } else if (type == BooleanNode.class) {
      var unused = booleanCodec.writeValue(node.booleanValue(), output);
    } else if (type == NullNode.class) {
      output.writeBytes(NULL);
    } else {
      JsonCursor.require(type == DecimalNode.class || type == DoubleNode.class);
      output.writeBytes(mapper.writeValueAsBytes(node));
    }
  }

  private JsonNode readNode(JsonCursor input, int depth) throws IOException {
    JsonCursor.require(depth < MAX_DEPTH);
    if (input.skipByte('{')) {
      ObjectNode object = mapper.createObjectNode();
      for (boolean hasNext = input.peekByte() != '}'; hasNext; hasNext = input.skipByte(',')) {
        JsonCursor.require(object.replace(input.readName(), readNode(input, depth + 1)) == null);
      }
      input.expectByte('}');
      return object;
    }
    if (input.skipByte('[')) {
      ArrayNode array = mapper.createArrayNode();
      for (boolean hasNext = input.peekByte() != ']'; hasNext; hasNext = input.skipByte(',')) {
        array.add(readNode(input, depth + 1));
      }
      input.expectByte(']');
      return array;
    }
    return switch (input.peekByte()) {
      case '"' -> TextNode.valueOf((String) stringCodec.readValue(input));
      case 't', 'f' -> BooleanNode.valueOf((Boolean) booleanCodec.readValue(input));
      case 'n' -> {
        input.expectBytes(NULL);
        yield NullNode.getInstance();
      }
      default -> readNumber(input);
    };
  }

  private JsonNode readNumber(JsonCursor input) throws IOException {
    Long number = input.readInteger();
    if (number == null) {
      JsonNode node = mapper.readValue(input.readScalar(), JsonNode.class);
      JsonCursor.require(node.isNumber());
      return node;
    }
    return number == number.intValue() ? IntNode.valueOf(number.intValue()) : new LongNode(number);
  }
}
