package dev.surety.cli.processors;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.harness.cluster.ManagedProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Deploys and rollbacks that change the state's classes, with real processes. */
class StateDeployIT {
  @TempDir Path directory;
  @AutoClose private ProcessorCluster cluster;
  private int eventCount;

  @Test
  void revertAndRestoreOfAFieldChargesOneFee() throws IOException {
    startCluster(InvoiceProcessor.Fee2.class);
    appendEvent("s", "usage");
    cluster.awaitEffects("s", List.of("fee1"));

    cluster.deploy(InvoiceProcessor.Plain3.class);
    appendEvent("s", "usage");
    assertThat(waitForParkError("s")).contains("withRemovedFields(\"feeCharged\")");
    cluster.deploy(InvoiceProcessor.Fee4.class);

    waitForState("s", "/invoice/cents", 200);
    cluster.awaitEffects("s", List.of("fee1"));
  }

  @Test
  void operatorContinuesARollbackWithoutANewBuild() throws IOException {
    startCluster(InvoiceProcessor.Fee2.class);
    List.of("updated", "closed").forEach(stream -> appendEvent(stream, "usage"));
    cluster.awaitEffects("updated", List.of("fee1"));
    cluster.awaitEffects("closed", List.of("fee1"));
    cluster.deploy(InvoiceProcessor.Plain1.class);
    appendEvent("updated", "usage");
    appendEvent("closed", "close");
    assertThat(waitForParkError("updated")).contains("--stable-identity 'invoices:invoice:'");
    assertThat(waitForParkError("closed"))
        .contains("--removed-fields 'invoices:invoice:feeCharged'");

    for (ManagedProcess worker : cluster.processes.getWorkers()) {
      worker.getSpec().setOption("--stable-identity", "invoices:invoice:[number]");
    }
    cluster.setPaused("invoices", true);
    cluster.deploy(InvoiceProcessor.Plain1.class);
    for (String stream : List.of("updated", "closed")) {
      long offset = cluster.getFailure(stream).path("event_offset").asLong();
      cluster.postJson(stream, "/processors/invoices/retry", Map.of("event_offset", offset));
    }
    cluster.setPaused("invoices", false);
    waitForState("updated", "/invoice/cents", 200);
    waitForState("closed", "/invoice/number", 2);

    cluster.deploy(InvoiceProcessor.Fee2.class);
    List.of("updated", "closed").forEach(stream -> appendEvent(stream, "usage"));
    waitForState("updated", "/invoice/cents", 300);
    cluster.awaitEffects("updated", List.of("fee1"));
    cluster.awaitEffects("closed", List.of("fee1", "fee2"));
  }

  @Test
  void higherStateVersionDoesNotPriceOldUsageAgain() throws IOException {
    startCluster(InvoiceProcessor.Plain1.class);
    appendEvent("s", "usage");
    waitForState("s", "/invoice/cents", 100);
    Files.writeString(directory.resolve("price"), "250");

    ManagedProcess undeclared = cluster.startWorker(InvoiceProcessor.Undeclared2.class);
    assertThat(undeclared.waitForExit(Duration.ofMinutes(3))).isTrue();
    assertThat(undeclared.getLogFile()).content().contains("onStateVersionChange");
    cluster.deploy(InvoiceProcessor.Migrating2.class);
    appendEvent("s", "usage");

    waitForState("s", "/total", 350);
    assertThat(cluster.getJson("s", "/processors/invoices/state").path("state")).hasSize(1);
  }

  private void startCluster(Class<?> version) throws IOException {
    Files.writeString(directory.resolve("price"), "100");
    cluster = new ProcessorCluster(directory, 1, version);
    cluster.processes.start();
  }

  private void appendEvent(String stream, String type) {
    String priceFile = directory.resolve("price").toString();
    cluster.append(stream, "e" + ++eventCount + "-", List.of(type), priceFile);
  }

  private String waitForParkError(String stream) {
    cluster.waitUntil(stream, () -> cluster.getFailure(stream).path("parked").asBoolean());
    return cluster.getFailure(stream).path("error").asText();
  }

  private void waitForState(String stream, String pointer, long expected) {
    cluster.waitUntil(
        stream + pointer + " = " + expected,
        () ->
            cluster.getJson(stream, "/processors/invoices/state").at("/state" + pointer).asLong()
                == expected);
  }
}
