package dev.surety.protocol;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Parses large messages so that equal provider definitions are one object in the process. A parsed
 * account takes ten times its encoding, and each replica has the whole configuration. Thread-safe.
 */
public final class SharedProviders {
  /** A smaller message is parsed as usual. */
  public static final int MIN_MESSAGE_BYTES = 64 << 10;

  private static final int MIN_PROVIDER_BYTES = 1 << 10;
  private static final Map<Descriptor, Boolean> CONTAINER_TYPES = new ConcurrentHashMap<>();

  /** By the SHA-256 of the encoding. */
  private static final Map<ByteBuffer, WeakReference<ProviderDefinition>> PROVIDERS =
      new HashMap<>();

  private SharedProviders() {}

  /** Returns a message that equals the result of {@code parser}. */
  @SuppressWarnings("unchecked") // The prototype is a T.
  public static <T> T parseMessage(Parser<T> parser, ByteString bytes)
      throws InvalidProtocolBufferException {
    if (bytes.size() < MIN_MESSAGE_BYTES
        || !(parser.parseFrom(ByteString.EMPTY) instanceof Message prototype)
        || !canContainProvider(prototype.getDescriptorForType())) {
      return parser.parseFrom(bytes);
    }
    try {
      return (T) parseContainer(prototype.newBuilderForType(), bytes);
    } catch (InvalidProtocolBufferException e) {
      throw e;
    } catch (IOException e) {
      throw new InvalidProtocolBufferException(e);
    }
  }

  private static Message parseContainer(Message.Builder message, ByteString bytes)
      throws IOException {
    if (message instanceof ProviderDefinition.Builder) {
      return parseProvider(bytes);
    }
    CodedInputStream input = bytes.newCodedInput();
    int mergedBytes = 0;
    for (int start = 0; !input.isAtEnd(); start = input.getTotalBytesRead()) {
      int tag = input.readTag();
      if (WireFormat.getTagWireType(tag) != WireFormat.WIRETYPE_LENGTH_DELIMITED) {
        input.skipField(tag);
        continue;
      }
      int length = input.readRawVarint32();
      input.skipRawBytes(length);
      FieldDescriptor field =
          message.getDescriptorForType().findFieldByNumber(WireFormat.getTagFieldNumber(tag));
      if (field == null || !isShareable(field, length)) {
        continue;
      }
      message.mergeFrom(bytes.substring(mergedBytes, start));
      mergedBytes = start;
      // A second occurrence of a singular field has to be merged into the first.
      if (field.isRepeated() || !message.hasField(field)) {
        mergedBytes = input.getTotalBytesRead();
        Message value =
            parseContainer(
                message.newBuilderForField(field),
                bytes.substring(mergedBytes - length, mergedBytes));
        if (field.isRepeated()) {
          message.addRepeatedField(field, value);
        } else {
          message.setField(field, value);
        }
      }
    }
    return message.mergeFrom(bytes.substring(mergedBytes)).build();
  }

  private static boolean isShareable(FieldDescriptor field, int length) {
    return length >= MIN_PROVIDER_BYTES
        && field.getType() == FieldDescriptor.Type.MESSAGE
        && !field.isMapField()
        && (field.getMessageType().equals(ProviderDefinition.getDescriptor())
            || (length >= MIN_MESSAGE_BYTES && canContainProvider(field.getMessageType())));
  }

  /** Parses under the lock, because replicas that start together would each create a copy. */
  private static ProviderDefinition parseProvider(ByteString bytes) throws IOException {
    ByteBuffer digest = computeDigest(bytes);
    synchronized (PROVIDERS) {
      WeakReference<ProviderDefinition> reference = PROVIDERS.get(digest);
      ProviderDefinition provider = reference == null ? null : reference.get();
      if (provider == null) {
        provider = ProviderDefinition.parseFrom(bytes);
        PROVIDERS.values().removeIf(each -> each.refersTo(null));
        PROVIDERS.put(digest, new WeakReference<>(provider));
      }
      return provider;
    }
  }

  private static ByteBuffer computeDigest(ByteString bytes) {
    try {
      MessageDigest digest = MessageDigest.getInstance("SHA-256");
      bytes.asReadOnlyByteBufferList().forEach(digest::update);
      return ByteBuffer.wrap(digest.digest());
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  private static boolean canContainProvider(Descriptor type) {
    return CONTAINER_TYPES.computeIfAbsent(type, root -> reachesProvider(root, new HashSet<>()));
  }

  private static boolean reachesProvider(Descriptor type, Set<Descriptor> visitedTypes) {
    return type.equals(ProviderDefinition.getDescriptor())
        || (visitedTypes.add(type)
            && type.getFields().stream()
                .filter(field -> field.getType() == FieldDescriptor.Type.MESSAGE)
                .anyMatch(field -> reachesProvider(field.getMessageType(), visitedTypes)));
  }
}
