package dev.surety.sdk.json;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.BeanProperty;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.SerializationConfig;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.jsontype.TypeSerializer;
import com.fasterxml.jackson.databind.ser.BeanSerializerModifier;
import com.fasterxml.jackson.databind.ser.ContainerSerializer;
import com.fasterxml.jackson.databind.ser.ContextualSerializer;
import com.fasterxml.jackson.databind.type.CollectionType;
import com.fasterxml.jackson.databind.type.TypeFactory;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Date;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.Spliterator;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArraySet;
import org.jspecify.annotations.Nullable;

/**
 * Sorts a set whose order differs between JVMs, such as {@code Set.of}. The order of a JSON array
 * is content, so the repeat of an event would otherwise conflict with its first copy.
 */
final class SetOrder extends BeanSerializerModifier {
  private static final long serialVersionUID = 1;
  private static final Set<Class<?>> HASH_TABLES =
      Set.of(HashSet.class, HashMap.class, ConcurrentHashMap.class);

  private final boolean isForPayloads;
  private final transient SortKeys.KeyProvider keyProvider = new SortKeys.KeyProvider();

  private SetOrder(boolean isForPayloads) {
    this.isForPayloads = isForPayloads;
  }

  /** Sorts every set that declares no order. */
  static SetOrder forData() {
    return new SetOrder(false);
  }

  /** Keeps the order of a hash table that is the same in every JVM, as providers have seen it. */
  static SetOrder forPayloads() {
    return new SetOrder(true);
  }

  @Override
  public JsonSerializer<?> modifyCollectionSerializer(
      SerializationConfig config,
      CollectionType type,
      BeanDescription bean,
      JsonSerializer<?> serializer) {
    return type.isTypeOrSubTypeOf(Set.class)
            && !type.isTypeOrSubTypeOf(EnumSet.class)
            && !type.isTypeOrSubTypeOf(CopyOnWriteArraySet.class)
            && ValueFields.isOpaque(type.getRawClass())
        ? new SortingSerializer(serializer)
        : serializer;
  }

  private Collection<?> sortElements(
      Collection<?> set, JsonSerializer<Collection<?>> serializer, SerializerProvider provider)
      throws IOException {
    if (set.size() < 2
        || SortKeys.isComputingKey(provider)
        || hasStableOrder(set)
        || !SortPass.reportUnorderedSet()) {
      return set;
    }
    var keys =
        new SortKeys(
            serializer,
            keyProvider,
            isForPayloads ? DataCodec.getPayloadMapper() : DataCodec.getMapper(),
            provider.getConfig());
    record Entry(String sortKey, @Nullable Object element) {}
    List<Entry> entries = new ArrayList<>();
    for (Object element : set) {
      String key = keys.computeKey(element);
      if (key == null) {
        return set;
      }
      entries.add(new Entry(key, element));
    }
    return entries.stream()
        .sorted(Comparator.comparing(Entry::sortKey))
        .map(Entry::element)
        .toList();
  }

  /** A map's views are nested in its class. */
  private boolean hasStableOrder(Collection<?> set) {
    Class<?> owner = set.getClass().getNestHost();
    return set.spliterator().hasCharacteristics(Spliterator.ORDERED)
        || owner == TreeMap.class
        || (isForPayloads
            && HASH_TABLES.contains(owner)
            && set.stream().allMatch(SetOrder::hasStableHashCode));
  }

  private static boolean hasStableHashCode(@Nullable Object element) {
    if (element instanceof List || element instanceof Set) {
      return ((Collection<?>) element).stream().allMatch(SetOrder::hasStableHashCode);
    }
    if (element instanceof Map<?, ?> map) {
      return hasStableHashCode(map.entrySet());
    }
    if (element instanceof Optional<?> optional) {
      return hasStableHashCode(optional.orElse(null));
    }
    if (element instanceof Map.Entry<?, ?> entry) {
      return hasStableHashCode(entry.getKey()) && hasStableHashCode(entry.getValue());
    }
    return element == null
        || ValueKinds.isLosslessScalar(element.getClass())
        || element instanceof URI
        || element instanceof Date
        || element instanceof Locale
        || (element.getClass().getPackageName().equals("java.time") && !(element instanceof Enum))
        || (element instanceof Record
            && ValueFields.getFields(element.getClass()).size()
                == element.getClass().getRecordComponents().length
            && ValueFields.getFields(element.getClass()).stream()
                .allMatch(field -> hasStableHashCode(field.readValue(element))));
  }

  /** Jackson passes the type ids of a property's elements only to a ContainerSerializer. */
  private final class SortingSerializer extends ContainerSerializer<Collection<?>>
      implements ContextualSerializer {
    private static final long serialVersionUID = 1;

    private final transient JsonSerializer<Collection<?>> delegate;

    @SuppressWarnings("unchecked") // Jackson's serializers of collections take any Collection.
    SortingSerializer(JsonSerializer<?> delegate) {
      super(Collection.class, false);
      this.delegate = (JsonSerializer<Collection<?>>) delegate;
    }

    @Override
    public JsonSerializer<?> createContextual(SerializerProvider provider, BeanProperty property)
        throws JsonMappingException {
      return new SortingSerializer(provider.handleSecondaryContextualization(delegate, property));
    }

    /** The serializer of a set of strings is no container, and has no type ids. */
    @Override
    protected ContainerSerializer<?> _withValueTypeSerializer(TypeSerializer types) {
      return delegate instanceof ContainerSerializer<?> container
          ? new SortingSerializer(container.withValueTypeSerializer(types))
          : this;
    }

    @Override
    public JavaType getContentType() {
      return delegate instanceof ContainerSerializer<?> container
          ? container.getContentType()
          : TypeFactory.unknownType();
    }

    @Override
    public @Nullable JsonSerializer<?> getContentSerializer() {
      return delegate instanceof ContainerSerializer<?> container
          ? container.getContentSerializer()
          : null;
    }

    @Override
    public boolean hasSingleElement(Collection<?> set) {
      return set.size() == 1;
    }

    @Override
    public boolean isEmpty(SerializerProvider provider, Collection<?> set) {
      return delegate.isEmpty(provider, set);
    }

    @Override
    public void serialize(Collection<?> set, JsonGenerator json, SerializerProvider provider)
        throws IOException {
      delegate.serialize(sortElements(set, delegate, provider), json, provider);
    }

    /** The type id names the set's own class, so the set is not replaced. */
    @Override
    public void serializeWithType(
        Collection<?> set, JsonGenerator json, SerializerProvider provider, TypeSerializer types)
        throws IOException {
      delegate.serializeWithType(set, json, provider, types);
    }
  }
}
