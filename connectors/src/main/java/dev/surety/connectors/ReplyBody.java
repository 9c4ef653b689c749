package dev.surety.connectors;

import static java.nio.charset.StandardCharsets.UTF_16BE;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.databind.JsonNode;
import dev.surety.protocol.Limits;
import dev.surety.sdk.connector.ProviderResponse;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufInputStream;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.util.AsciiString;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.Charset;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.zip.GZIPInputStream;
import java.util.zip.InflaterInputStream;

/**
 * The body of a response as the text that a connector reads.
 *
 * @param hasInvalidBytes whether U+FFFD in {@code text} replaces bytes of no known charset
 * @param cutPointers the arrays and objects that {@link JsonPruner} has cut
 * @param abridged whether other parts may be cut too
 */
record ReplyBody(
    String text, boolean hasInvalidBytes, List<JsonPointer> cutPointers, boolean abridged) {
  /** Stands for a body that no pruning makes small enough. It reads as unreadable JSON. */
  static final ReplyBody DISCARDED = new ReplyBody("{\"\"}", false, List.of(), true);

  /** Requests ask for no compression, so a reply's reservation does not count this memory. */
  private static final int MAX_DECOMPRESSED_BYTES = ActiveCall.MAX_RESPONSE_BYTES;

  private static final List<AsciiString> CODING_HEADERS =
      List.of(HttpHeaderNames.CONTENT_ENCODING, HttpHeaderNames.TRANSFER_ENCODING);

  /** Some servers state a charset in Content-Encoding. */
  private static final Pattern NO_COMPRESSION =
      Pattern.compile("|identity|chunked|none|binary|[78]bit|utf-?8|us-ascii|iso-8859-\\d+");

  /** Throws if the body cannot be decoded, in which case the response proves nothing. */
  static ReplyBody decodeBody(HttpResponse response, ByteBuf received) throws IOException {
    if (!received.isReadable()) {
      return new ReplyBody("", false, List.of(), false);
    }
    ByteBuf bytes = received;
    for (String coding : listCodings(response).reversed()) {
      bytes = decompressBytes(coding, bytes);
      if (bytes.readableBytes() > MAX_DECOMPRESSED_BYTES) {
        return DISCARDED;
      }
    }
    Charset charset = selectCharset(response, bytes);
    String text = bytes.toString(charset);
    text = text.startsWith("\uFEFF") ? text.substring(1) : text;
    boolean hasInvalidBytes = text.indexOf('\uFFFD') >= 0 && !ByteBufUtil.isText(bytes, charset);
    return JsonPruner.pruneJson(text)
        .map(result -> new ReplyBody(result.text(), hasInvalidBytes, result.cutPointers(), false))
        .orElse(DISCARDED);
  }

  ReplyBody markAbridged() {
    return new ReplyBody(text, hasInvalidBytes, cutPointers, true);
  }

  /** Whether {@link JsonPruner} or {@link JsonAbridger} has dropped a part. */
  boolean pruned() {
    return abridged || !cutPointers.isEmpty();
  }

  /**
   * Returns the size up to which {@code result} is known to have lost nothing.
   *
   * @param response has this body
   */
  int getMaxResultBytes(ProviderResponse response, JsonNode result) {
    if (!pruned()) {
      return Limits.MAX_RESULT_BYTES;
    }
    Set<JsonNode> cutNodes = Collections.newSetFromMap(new IdentityHashMap<>());
    cutPointers.forEach(pointer -> cutNodes.add(response.getJson().at(pointer)));
    if (containsNode(result, cutNodes::contains)) {
      return 0;
    }
    @SuppressWarnings("ReferenceEquality") // A connector's copy of a cut part would be equal too.
    boolean isPart =
        result.isValueNode() || containsNode(response.getJson(), node -> node == result);
    // What JsonAbridger has cut is still longer than the short limit.
    return isPart && !abridged ? Limits.MAX_RESULT_BYTES : Limits.MAX_SHORT_RESULT_BYTES;
  }

  private static boolean containsNode(JsonNode root, Predicate<JsonNode> predicate) {
    var pending = new ArrayDeque<>(List.of(root));
    while (!pending.isEmpty()) {
      JsonNode node = pending.removeLast();
      if (predicate.test(node)) {
        return true;
      }
      node.forEach(pending::add);
    }
    return false;
  }

  /** Whether JSON syntax in the body, which starts with {@code prefix}, would be ASCII bytes. */
  static boolean isAsciiCompatible(HttpResponse response, ByteBuf prefix) {
    return !isCompressed(response) && detectWideCharset(prefix).isEmpty();
  }

  static boolean isCompressed(HttpResponse response) {
    return !listCodings(response).isEmpty();
  }

  /** Returns the compressions in the order in which the sender applied them. */
  private static List<String> listCodings(HttpResponse response) {
    List<String> codings = new ArrayList<>(0);
    for (AsciiString name : CODING_HEADERS) {
      for (String value : response.headers().getAll(name)) {
        for (String item : value.split(",", -1)) {
          String coding = item.strip().toLowerCase(Locale.ROOT);
          if (!NO_COMPRESSION.matcher(coding).matches()) {
            codings.add(coding);
          }
        }
      }
    }
    return codings;
  }

  private static ByteBuf decompressBytes(String coding, ByteBuf bytes) throws IOException {
    try (InputStream input =
        switch (coding) {
          case "gzip", "x-gzip" -> new GZIPInputStream(new ByteBufInputStream(bytes));
          case "deflate" -> new InflaterInputStream(new ByteBufInputStream(bytes));
          default -> throw new IOException("unsupported coding \"" + coding + '"');
        }) {
      return Unpooled.wrappedBuffer(input.readNBytes(MAX_DECOMPRESSED_BYTES + 1));
    }
  }

  /** Many servers label UTF-8 as ISO-8859-1, so the bytes take precedence over the header. */
  private static Charset selectCharset(HttpResponse response, ByteBuf bytes) {
    return detectWideCharset(bytes)
        .orElseGet(
            () -> ByteBufUtil.isText(bytes, UTF_8) ? UTF_8 : HttpUtil.getCharset(response, UTF_8));
  }

  /** Recognizes a byte order mark, or the zero bytes of a first character that is ASCII. */
  private static Optional<Charset> detectWideCharset(ByteBuf bytes) {
    if (bytes.readableBytes() < Integer.BYTES) {
      return Optional.empty();
    }
    int index = bytes.readerIndex();
    if (isFirstCharacter(bytes.getInt(index))) {
      return Optional.of(Charset.forName("UTF-32BE"));
    }
    if (isFirstCharacter(bytes.getIntLE(index))) {
      return Optional.of(Charset.forName("UTF-32LE"));
    }
    if (isFirstCharacter(bytes.getUnsignedShort(index))) {
      return Optional.of(UTF_16BE);
    }
    return isFirstCharacter(bytes.getUnsignedShortLE(index))
        ? Optional.of(UTF_16LE)
        : Optional.empty();
  }

  private static boolean isFirstCharacter(int codeUnit) {
    return codeUnit == 0xFEFF || (codeUnit > 0 && codeUnit < 0x80);
  }
}
