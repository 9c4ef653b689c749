package dev.surety.node.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.node.TestCertificate;
import dev.surety.node.http.cluster.CertificateMetrics;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CertificateMetricsTest {
  @Test
  void reportsTheExpiryOfTheLoadedFiles(@TempDir Path directory) throws Exception {
    ApiOptions.Tls tls = TestCertificate.createFiles(directory);
    var registry = new SimpleMeterRegistry();
    CertificateMetrics.registerMeters(registry, tls);

    try (InputStream input = Files.newInputStream(tls.certificateFile())) {
      var certificate =
          (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(input);
      long expectedSeconds = certificate.getNotAfter().toInstant().getEpochSecond();
      assertThat(registry.get("surety.node.certificate.expiry.timestamp.seconds").gauges())
          .extracting(gauge -> (long) gauge.value())
          .containsExactly(expectedSeconds, expectedSeconds);
    }
  }
}
