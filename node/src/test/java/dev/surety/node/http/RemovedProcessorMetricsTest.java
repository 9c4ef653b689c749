package dev.surety.node.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.http.HttpRequest.BodyPublishers;
import org.junit.jupiter.api.Test;

class RemovedProcessorMetricsTest extends NodeTestBase {
  @Test
  void removedProcessorHasNoMeter() throws Exception {
    String label = "processor=\"" + TestNode.PROCESSOR + '"';
    assertThat(api.get("/metrics").body()).contains("surety_processor_workers{" + label);

    api.send("DELETE", "/v1/processors/" + TestNode.PROCESSOR, BodyPublishers.noBody()).json();

    assertThat(api.get("/metrics").body()).doesNotContain(label);
  }
}
