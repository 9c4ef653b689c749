package dev.surety.connectors;

import static java.nio.charset.StandardCharsets.UTF_16BE;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufInputStream;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpUtil;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.Charset;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import java.util.zip.InflaterInputStream;

/**
 * The body of a response as the text that a connector reads.
 *
 * @param hasInvalidBytes whether U+FFFD in {@code text} replaces bytes of no known charset
 * @param pruned whether {@link JsonPruner} or {@link JsonAbridger} has dropped a part
 */
record ReplyBody(String text, boolean hasInvalidBytes, boolean pruned) {
  /** Requests ask for no compression, so a reply's reservation does not count this memory. */
  private static final int MAX_DECOMPRESSED_BYTES = 1 << 20;

  /** Throws if the body cannot be decoded, in which case the response proves nothing. */
  static ReplyBody decodeBody(HttpResponse response, ByteBuf received) throws IOException {
    if (!received.isReadable()) {
      return new ReplyBody("", false, false);
    }
    ByteBuf bytes = received;
    for (String coding : listCodings(response).reversed()) {
      bytes = decompressBytes(coding, bytes);
    }
    Charset charset = selectCharset(response, bytes);
    String text = bytes.toString(charset);
    text = text.startsWith("\uFEFF") ? text.substring(1) : text;
    Optional<String> pruned = JsonPruner.pruneJson(text);
    return new ReplyBody(
        pruned.orElse(text),
        text.indexOf('\uFFFD') >= 0 && !ByteBufUtil.isText(bytes, charset),
        pruned.isPresent());
  }

  ReplyBody markPruned() {
    return new ReplyBody(text, hasInvalidBytes, true);
  }

  /** Whether JSON syntax in the body, which starts with {@code prefix}, would be ASCII bytes. */
  static boolean isAsciiCompatible(HttpResponse response, ByteBuf prefix) {
    return listCodings(response).isEmpty() && detectWideCharset(prefix).isEmpty();
  }

  /** Returns the compressions in the order in which the sender applied them. */
  private static List<String> listCodings(HttpResponse response) {
    return Stream.of(HttpHeaderNames.CONTENT_ENCODING, HttpHeaderNames.TRANSFER_ENCODING)
        .flatMap(name -> response.headers().getAll(name).stream())
        .flatMap(value -> Stream.of(value.split(",", -1)))
        .map(coding -> coding.strip().toLowerCase(Locale.ROOT))
        // Some servers state a charset in Content-Encoding.
        .filter(
            coding ->
                !coding.matches(
                    "|identity|chunked|none|binary|[78]bit|utf-?8|us-ascii|iso-8859-\\d+"))
        .toList();
  }

  private static ByteBuf decompressBytes(String coding, ByteBuf bytes) throws IOException {
    try (InputStream input =
        switch (coding) {
          case "gzip", "x-gzip" -> new GZIPInputStream(new ByteBufInputStream(bytes));
          case "deflate" -> new InflaterInputStream(new ByteBufInputStream(bytes));
          default -> throw new IOException("unsupported coding \"" + coding + '"');
        }) {
      byte[] result = input.readNBytes(MAX_DECOMPRESSED_BYTES + 1);
      if (result.length > MAX_DECOMPRESSED_BYTES) {
        throw new IOException("the decompressed body exceeds " + MAX_DECOMPRESSED_BYTES + " bytes");
      }
      return Unpooled.wrappedBuffer(result);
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
