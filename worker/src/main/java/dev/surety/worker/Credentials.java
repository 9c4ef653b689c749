package dev.surety.worker;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The token with which a worker authenticates itself, and the certificates that it trusts. */
final class Credentials {
  private final Path tokenFile;
  private final @Nullable Path caFile;
  private List<X509Certificate> trustedCertificates;
  private @Nullable TlsContext tlsContext;

  /**
   * Throws IOException if a file is unusable.
   *
   * @param caFile PEM certificates, or null for the JDK's trust store
   */
  Credentials(Path tokenFile, @Nullable Path caFile) throws IOException {
    this.tokenFile = tokenFile;
    this.caFile = caFile;
    readToken();
    trustedCertificates = caFile == null ? List.of() : readCertificates(caFile);
  }

  static boolean usesTls(URI url) {
    return "https".equals(url.getScheme());
  }

  /** Reads both files each time, so that a new token or authority needs no restart. */
  NodeSocket openSocket(URI url) throws IOException {
    return NodeSocket.open(url, readToken(), usesTls(url) ? getTlsContext() : null);
  }

  private synchronized TlsContext getTlsContext() throws IOException {
    try {
      List<X509Certificate> current = caFile == null ? List.of() : readCertificates(caFile);
      if (!current.equals(trustedCertificates)) {
        trustedCertificates = current;
        tlsContext = null;
      }
    } catch (IOException e) {
      // The file is being replaced, or was deleted after the start. The last content stays in use.
    }
    if (tlsContext == null) {
      tlsContext = new TlsContext(trustedCertificates);
    }
    return tlsContext;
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

  private static List<X509Certificate> readCertificates(Path caFile) throws IOException {
    try (InputStream input = Files.newInputStream(caFile)) {
      List<X509Certificate> certificates =
          CertificateFactory.getInstance("X.509").generateCertificates(input).stream()
              .map(X509Certificate.class::cast)
              .toList();
      if (certificates.isEmpty()) {
        throw new IOException("the file has no certificate");
      }
      return certificates;
    } catch (IOException | GeneralSecurityException e) {
      throw new IOException("--ca-file: cannot read PEM certificates from " + caFile + ": " + e, e);
    }
  }
}
