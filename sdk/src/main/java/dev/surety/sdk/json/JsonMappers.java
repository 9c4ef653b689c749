package dev.surety.sdk.json;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.Module;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.datatype.jdk8.Jdk8Module;
import com.fasterxml.jackson.datatype.jsr310.JavaTimeModule;
import java.sql.Timestamp;
import java.util.Calendar;
import java.util.Date;
import java.util.GregorianCalendar;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** The Jackson configuration behind {@link DataCodec} and {@link StateCodec}. */
final class JsonMappers {
  /** These types read a JSON null as an object, so only an omission is read as a Java null. */
  static final List<Class<?>> NULL_WRAPPERS = List.of(JsonNode.class, Optional.class);

  private JsonMappers() {}

  /** It honors every annotation, because an omission means something to a provider. */
  static ObjectMapper createPayloadMapper() {
    return createSharedBuilder(SetOrder.forPayloads()).build();
  }

  static ObjectMapper createDataMapper() {
    return makeWritesLossless(
        createSharedBuilder(SetOrder.forData())
            .addModule(
                new SimpleModule("unsettable-fields")
                    .setDeserializerModifier(new UnsettableFields()))
            .addModule(createPrimitiveCheck(false)));
  }

  /** Configures what payloads and data have in common: other programs read both. */
  private static JsonMapper.Builder createSharedBuilder(SetOrder setOrder) {
    return createBuilder(
            JsonFactory.builder().addDecorator((factory, json) -> new RawValueCheck(json)).build())
        .addModule(new SimpleModule("sorted-sets").setSerializerModifier(setOrder))
        .addModule(new SimpleModule("accessor-names").setSerializerModifier(new AccessorNames()));
  }

  private static ObjectMapper makeWritesLossless(JsonMapper.Builder builder) {
    ObjectMapper mapper =
        builder
            .addModule(new SimpleModule("shapes").setSerializerModifier(new UncheckableShapes()))
            .build();
    return mapper.setConfig(mapper.getSerializationConfig().with(new LosslessInclusion()));
  }

  /** Its parsers read numbers and keys of any length, so it is not for a producer's input. */
  static JsonFactory createUnlimitedFactory() {
    var unlimited =
        StreamReadConstraints.builder()
            .maxNumberLength(Integer.MAX_VALUE)
            .maxNameLength(Integer.MAX_VALUE)
            .build();
    return JsonFactory.builder()
        .streamReadConstraints(unlimited)
        .disable(JsonFactory.Feature.FAIL_ON_SYMBOL_HASH_OVERFLOW)
        .build();
  }

  /** Only Java code reads and writes state, so its JSON can keep more of a Java value. */
  static ObjectMapper createStateMapper() {
    return createStateMapper(
        new SimpleModule("set-order").addAbstractTypeMapping(Set.class, LinkedHashSet.class));
  }

  /**
   * @param containers chooses the classes of the interfaces Map and Set
   */
  static ObjectMapper createStateMapper(Module containers) {
    JsonMapper.Builder builder = createBuilder(createUnlimitedFactory());
    var omitNull = JsonInclude.Value.construct(JsonInclude.Include.NON_NULL, null);
    for (Class<?> type : NULL_WRAPPERS) {
      builder.withConfigOverride(type, it -> it.setIncludeAsProperty(omitNull));
    }
    return makeWritesLossless(
        builder
            .addModule(containers)
            .addModule(createPrimitiveCheck(true))
            .addModule(UntypedNumbers.createModule())
            .setDefaultTyping(UntypedNumbers.createTyping()));
  }

  private static SimpleModule createPrimitiveCheck(boolean isState) {
    return new SimpleModule("required-primitives")
        .setDeserializerModifier(new RequiredPrimitives(isState));
  }

  private static JsonMapper.Builder createBuilder(JsonFactory factory) {
    // Producers choose the keys, so colliding hash codes are no error.
    JsonMapper.Builder builder =
        JsonMapper.builder(
            factory.rebuild().disable(JsonFactory.Feature.FAIL_ON_SYMBOL_HASH_OVERFLOW).build());
    for (Class<?> type :
        List.of(
            Date.class,
            java.sql.Date.class,
            Timestamp.class,
            Calendar.class,
            GregorianCalendar.class)) {
      builder.withConfigOverride(type, it -> it.setFormat(JsonFormat.Value.forLeniency(false)));
    }
    return builder
        .addModule(new JavaTimeModule())
        .addModule(new Jdk8Module())
        .addModule(
            new SimpleModule("exact-input").setDeserializerModifier(new ExactDeserializers()))
        .addModule(
            new SimpleModule("omitted-parameters").setDeserializerModifier(new OmittedParameters()))
        .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
        .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
        .disable(DeserializationFeature.ADJUST_DATES_TO_CONTEXT_TIME_ZONE)
        .enable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
        .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
        .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
        .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
        .disable(SerializationFeature.WRITE_DATES_AS_TIMESTAMPS)
        .disable(SerializationFeature.WRITE_DURATIONS_AS_TIMESTAMPS)
        .enable(SerializationFeature.WRITE_DATES_WITH_ZONE_ID);
  }
}
