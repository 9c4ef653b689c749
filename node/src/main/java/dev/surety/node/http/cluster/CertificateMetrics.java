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
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** Reports when the certificates that the node has loaded expire. */
public final class CertificateMetrics {
  private CertificateMetrics() {}

  public static void registerMeters(MeterRegistry registry, ApiOptions.Tls tls) throws IOException {
    Supplier<Map<String, Long>> expirySeconds =
        tls.createReloader(
            "the metrics",
            () ->
                Map.of(
                    "node", readExpirySeconds(tls.certificateFile()),
                    "authority", readExpirySeconds(tls.authorityFile())));
    for (String name : List.of("node", "authority")) {
      Gauge.builder(
              "surety.node.certificate.expiry.timestamp.seconds",
              () -> expirySeconds.get().get(name))
          .description("When the first certificate of the file expires")
          .tag("certificate", name)
          .register(registry);
    }
  }

  private static long readExpirySeconds(Path file) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      return CertificateFactory.getInstance("X.509").generateCertificates(input).stream()
          .mapToLong(each -> ((X509Certificate) each).getNotAfter().toInstant().getEpochSecond())
          .min()
          .orElse(0);
    } catch (CertificateException e) {
      throw new IOException(file + ": expected PEM certificates", e);
    }
  }
}
