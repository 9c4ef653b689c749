package dev.surety.node.http.cluster;

import dev.surety.node.http.ApiOptions;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;

/** Reports when the certificates that the node loaded at its start expire. */
public final class CertificateMetrics {
  private CertificateMetrics() {}

  public static void registerMeters(MeterRegistry registry, ApiOptions.Tls tls) throws IOException {
    registerExpiry(registry, "node", tls.certificateFile());
    registerExpiry(registry, "authority", tls.authorityFile());
  }

  private static void registerExpiry(MeterRegistry registry, String name, Path file)
      throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      long expirySeconds =
          CertificateFactory.getInstance("X.509").generateCertificates(input).stream()
              .mapToLong(
                  certificate ->
                      ((X509Certificate) certificate).getNotAfter().toInstant().getEpochSecond())
              .min()
              .orElse(0);
      Gauge.builder("surety.node.certificate.expiry.timestamp.seconds", () -> expirySeconds)
          .description("When the first certificate of the file expires")
          .tag("certificate", name)
          .register(registry);
    } catch (CertificateException e) {
      throw new IOException(file + ": expected PEM certificates", e);
    }
  }
}
