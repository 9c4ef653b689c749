package dev.surety.worker;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/** The token with which a worker authenticates itself, and the certificates that it trusts. */
final class Credentials {
  private final Path tokenFile;
  private final @Nullable SSLSocketFactory caSocketFactory;

  /**
   * Throws IOException if a file is unusable.
   *
   * @param caFile PEM certificates, or null for the JDK's trust store
   */
  Credentials(Path tokenFile, @Nullable Path caFile) throws IOException {
    this.tokenFile = tokenFile;
    readToken();
    caSocketFactory = caFile == null ? null : createSocketFactory(caFile);
  }

  static boolean usesTls(URI url) {
    return "https".equals(url.getScheme());
  }

  /** Reads the token file each time, so that a rotated token needs no restart. */
  NodeSocket openSocket(URI url) throws IOException {
    SSLSocketFactory tls = null;
    if (usesTls(url)) {
      tls =
          caSocketFactory != null
              ? caSocketFactory
              : (SSLSocketFactory) SSLSocketFactory.getDefault();
    }
    return NodeSocket.open(url, readToken(), tls);
  }

  private String readToken() throws IOException {
    String token;
    try {
      token =
          Files.readString(tokenFile)
              .replace("\uFEFF", "")
              .strip()
              .lines()
              .findFirst()
              .orElse("")
              .strip();
    } catch (IOException e) {
      throw new IOException("--token-file: cannot read " + tokenFile + " as UTF-8 text: " + e, e);
    }
    if (token.isEmpty() || token.chars().anyMatch(Character::isISOControl)) {
      throw new IOException("--token-file: expected a token on the first line of " + tokenFile);
    }
    return token;
  }

  private static SSLSocketFactory createSocketFactory(Path caFile) throws IOException {
    try (InputStream input = Files.newInputStream(caFile)) {
      KeyStore trusted = KeyStore.getInstance(KeyStore.getDefaultType());
      trusted.load(null, null);
      for (Certificate ca : CertificateFactory.getInstance("X.509").generateCertificates(input)) {
        trusted.setCertificateEntry("ca-" + trusted.size(), ca);
      }
      if (trusted.size() == 0) {
        throw new IOException("the file has no certificate");
      }
      var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      trust.init(trusted);
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, trust.getTrustManagers(), null);
      return context.getSocketFactory();
    } catch (IOException | GeneralSecurityException e) {
      throw new IOException("--ca-file: cannot read PEM certificates from " + caFile + ": " + e, e);
    }
  }
}
