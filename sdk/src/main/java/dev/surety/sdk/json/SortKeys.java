package dev.surety.sdk.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.ObjectIdGenerator;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.util.JsonGeneratorDelegate;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationConfig;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.cfg.CacheProvider;
import com.fasterxml.jackson.databind.ser.DefaultSerializerProvider;
import com.fasterxml.jackson.databind.ser.SerializerFactory;
import com.fasterxml.jackson.databind.ser.impl.WritableObjectId;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Collection;
import java.util.Collections;
import java.util.HexFormat;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Computes the sort keys of one set's elements from their JSON, whatever its order. */
final class SortKeys {
  private static final JsonFactory FACTORY = new JsonFactory();

  private final JsonSerializer<Collection<?>> setSerializer;
  private final ObjectMapper mapper;
  private final KeyProvider provider;

  /**
   * @param setSerializer the set's property may have chosen the serializer of its elements
   * @param prototype caches the serializers of {@code mapper}, and of no other mapper
   */
  SortKeys(
      JsonSerializer<Collection<?>> setSerializer,
      KeyProvider prototype,
      ObjectMapper mapper,
      SerializationConfig config) {
    this.setSerializer = setSerializer;
    this.mapper = mapper;
    provider = prototype.createInstance(config, mapper.getSerializerFactory());
  }

  /** Nested sets are not sorted for a key, which would double the time with each level. */
  static boolean isComputingKey(SerializerProvider provider) {
    return provider instanceof KeyProvider;
  }

  /**
   * Returns null if the element has an object id, with which it can reach the whole document.
   * Constants get the order of an EnumSet, which an unmodifiable view does not declare.
   */
  @SuppressWarnings("EnumOrdinal")
  @Nullable String computeKey(@Nullable Object element) throws IOException {
    if (element instanceof Enum<?> constant) {
      return HexFormat.of().toHexDigits(constant.ordinal());
    }
    var output = new ByteArrayOutputStream();
    try (JsonGenerator json = FACTORY.createGenerator(output)) {
      setSerializer.serialize(Collections.singletonList(element), new KeyGenerator(json), provider);
    } catch (IOException | IllegalStateException e) {
      if (provider.isAbandoned) {
        return null;
      }
      throw e;
    }
    // The text separates lists that differ only in their order.
    return formatUnordered(DataCodec.decodeOwnTree("set element", output.toByteArray()))
        + output.toString(UTF_8);
  }

  private static String formatUnordered(JsonNode tree) {
    if (!tree.isContainerNode()) {
      return tree.toString();
    }
    Stream<String> parts =
        tree.isArray()
            ? tree.valueStream().map(SortKeys::formatUnordered)
            : tree.propertyStream()
                .map(each -> each.getKey() + ':' + formatUnordered(each.getValue()));
    return parts.sorted().collect(Collectors.joining(",", "[", "]"));
  }

  /** A custom serializer can write values through its generator instead of its provider. */
  private final class KeyGenerator extends JsonGeneratorDelegate {
    KeyGenerator(JsonGenerator json) {
      super(json.setCodec(mapper), /* delegateCopyMethods= */ false);
    }

    @Override
    public void writeObject(@Nullable Object value) throws IOException {
      provider.serializeValue(this, value);
    }
  }

  static final class KeyProvider extends DefaultSerializerProvider {
    private static final long serialVersionUID = 1;

    private boolean isAbandoned;

    KeyProvider() {}

    KeyProvider(KeyProvider prototype, SerializationConfig config, SerializerFactory factory) {
      super(prototype, config, factory);
    }

    @Override
    public KeyProvider createInstance(SerializationConfig config, SerializerFactory factory) {
      return new KeyProvider(this, config, factory);
    }

    @Override
    public DefaultSerializerProvider withCaches(CacheProvider caches) {
      return this;
    }

    IllegalStateException abandonKey() {
      isAbandoned = true;
      return new IllegalStateException("The element has no sort key");
    }

    @Override
    public WritableObjectId findObjectId(Object bean, ObjectIdGenerator<?> generator) {
      throw abandonKey();
    }
  }
}
