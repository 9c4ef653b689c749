package dev.surety.node.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import dev.surety.node.auth.Secrets;
import dev.surety.node.http.event.Refusals;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.Arrays;
import java.util.Base64;
import java.util.Optional;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * Where a listing continues. Its text form is encrypted, because {@code key} can name a stream that
 * the client may not see, and authenticated, so that no client can choose a storage key.
 */
public record PageToken(int partition, ByteString key) {
  private static final int NONCE_BYTES = 12;

  /** {@code listingKey} is secret from limited tokens, and differs between listings. */
  public String encodeToken(String listingKey) {
    ByteBuffer content = ByteBuffer.allocate(Integer.BYTES + key.size()).putInt(partition);
    key.copyTo(content);
    byte[] nonce = Secrets.generateBytes(NONCE_BYTES);
    try {
      byte[] sealed = createCipher(Cipher.ENCRYPT_MODE, listingKey, nonce).doFinal(content.array());
      byte[] token =
          ByteBuffer.allocate(NONCE_BYTES + sealed.length).put(nonce).put(sealed).array();
      return Base64.getUrlEncoder().withoutPadding().encodeToString(token);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("Every Java platform has AES-GCM", e);
    }
  }

  public static PageToken parseToken(String listingKey, String text) {
    return decodeToken(listingKey, text)
        .orElseThrow(
            () ->
                Refusals.createUnexpected("page_token", "a next_page_token of this listing", text));
  }

  public static Optional<PageToken> decodeToken(String listingKey, String text) {
    try {
      byte[] token = Base64.getUrlDecoder().decode(text.getBytes(UTF_8));
      ByteBuffer content =
          ByteBuffer.wrap(
              createCipher(Cipher.DECRYPT_MODE, listingKey, Arrays.copyOf(token, NONCE_BYTES))
                  .doFinal(token, NONCE_BYTES, token.length - NONCE_BYTES));
      return Optional.of(new PageToken(content.getInt(), ByteString.copyFrom(content)));
    } catch (GeneralSecurityException | IllegalArgumentException e) {
      return Optional.empty();
    }
  }

  private static Cipher createCipher(int mode, String listingKey, byte[] nonce)
      throws GeneralSecurityException {
    Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
    var key = new SecretKeySpec(Secrets.computeDigest(listingKey).toByteArray(), "AES");
    cipher.init(mode, key, new GCMParameterSpec(128, nonce));
    return cipher;
  }
}
