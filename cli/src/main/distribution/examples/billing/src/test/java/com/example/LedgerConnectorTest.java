package com.example;

import dev.surety.sdk.connector.Connector;
import dev.surety.testkit.connector.*;
import java.io.IOException;
import java.net.URI;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LedgerConnectorTest {
  @Test
  void keepsItsContract() throws IOException {
    var ledger = new MockLedger(0);
    try {
      ConnectorConformance.verifyConnector(new ConformanceSubject() {
        public Connector getConnector() { return new LedgerConnector(); }
        public URI getUrl() { return URI.create("http://127.0.0.1:" + ledger.server.getAddress().getPort()); }
        public Map<String, String> getSettings() { return Map.of("token", "test"); }
        public Sample createSample(String key) { return new Sample("cus_1", "{\"cents\":4200}"); }
        public int countEffects(String key) { return ledger.keys.contains(key) ? 1 : 0; }
      });
    } finally {
      ledger.server.stop(0);
    }
  }
}
