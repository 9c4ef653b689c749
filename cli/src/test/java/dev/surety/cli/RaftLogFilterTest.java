package dev.surety.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.error.RaftError;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import org.junit.jupiter.api.Test;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

class RaftLogFilterTest {
  private static final String FORMAT = "Fail to run ConfigurationChangeDone, status: {}.";

  @Test
  void dropsOnlyTheErrorOfALeaderThatSteppedDown() {
    Logger logger = LoggerFactory.getLogger(NodeImpl.class);
    PrintStream standardError = System.err;
    var output = new ByteArrayOutputStream();
    System.setErr(new PrintStream(output, true, UTF_8));
    try {
      logger.error(FORMAT, new Status(RaftError.EPERM, "Leader stepped down"));
      logger.error(FORMAT, new Status(RaftError.EIO, "Write failed"));
    } finally {
      System.setErr(standardError);
    }
    assertThat(output.toString(UTF_8)).hasLineCount(1).contains("ERROR", "Write failed");
  }
}
