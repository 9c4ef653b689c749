package dev.surety.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A short fault run on real processes, at a rate that suits a small machine. */
class ChaosIT {
  @Test
  void findsNoViolationUnderFaults(@TempDir Path directory) throws IOException {
    Path reportFile = directory.resolve("report.json");
    String[] arguments = {
      "chaos", "--seed=1", "--duration=30s", "--rate=100", "--report=" + reportFile
    };
    var output = new StringWriter();
    var writer = new PrintWriter(output, true);

    int status = Main.createCommandLine(arguments).setOut(writer).setErr(writer).execute(arguments);

    assertThat(status).as(output.toString()).isZero();
    JsonNode report = new ObjectMapper().readTree(reportFile.toFile());
    assertThat(report.get("violations").asLong()).isZero();
    assertThat(report.get("fault_counts").size()).isGreaterThanOrEqualTo(3);
    assertThat(report.at("/checked/acknowledged_event_count").asLong()).isGreaterThan(3_000);
    for (String count :
        new String[] {
          "fulfilled_count",
          "expired_count",
          "failed_count",
          "expiry_scope_obligation_count",
          "linearizable_read_count",
          "tailed_record_count",
          "proxied_peer_byte_count"
        }) {
      assertThat(report.path("checked").path(count).asLong()).as(count).isPositive();
    }
  }
}
