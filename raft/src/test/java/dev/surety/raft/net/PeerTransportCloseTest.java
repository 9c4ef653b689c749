package dev.surety.raft.net;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.raft.RaftNodeOptions;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

@Isolated("Replaces System.err")
class PeerTransportCloseTest {
  @Test
  void dialThatRunsAfterCloseLogsNoError(@TempDir Path directory) throws IOException {
    var options = RaftNodeOptions.of("a", directory, null, Map.of(), "secret");
    var dialTasks = new ArrayList<Runnable>();
    var logOutput = new ByteArrayOutputStream();
    try (var peer = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
      try (var transport = new PeerTransport(options, dialTasks::add, (_, _) -> {})) {
        transport.setAddress("b", (InetSocketAddress) peer.getLocalSocketAddress());
      }
      assertThat(dialTasks).isNotEmpty();

      PrintStream standardError = System.err;
      System.setErr(new PrintStream(logOutput, true, UTF_8));
      try {
        dialTasks.forEach(Runnable::run);
      } finally {
        System.setErr(standardError);
      }
    }
    assertThat(logOutput.toString(UTF_8)).doesNotContain("dialPeer");
  }
}
