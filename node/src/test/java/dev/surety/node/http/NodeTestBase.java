package dev.surety.node.http;

import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Gives a test class one node. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(180)
abstract class NodeTestBase {
  TestNode node;
  ApiCaller api;

  @BeforeAll
  void startNode(@TempDir Path directory) throws Exception {
    node = new TestNode(directory);
    api = node.api;
  }

  @AfterAll
  void stopNode() {
    node.close();
  }

  static String createEvent(String id, String dataJson) {
    return "{\"id\":\"" + id + "\",\"type\":\"t\",\"data\":" + dataJson + "}";
  }
}
