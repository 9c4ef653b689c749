package dev.surety.worker;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.OutputStream;
import java.io.PrintStream;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LogWriterTest {
  private final BlockingQueue<String> entries = new LinkedBlockingQueue<>();
  private final Semaphore pipeCapacity = new Semaphore(0);
  private final LogWriter writer =
      new LogWriter(
          new PrintStream(OutputStream.nullOutputStream()) {
            @Override
            public void println(String entry) {
              pipeCapacity.acquireUninterruptibly();
              entries.add(entry);
            }
          });

  @Test
  void fullPipeBlocksNeitherAnEntryNorTheExit() throws Exception {
    for (int index = 0; index < LogWriter.MAX_QUEUED_COUNT + 7; index++) {
      writer.queueEntry("WARN ", "entry " + index);
    }
    writer.flushWithExitReason("exit reason");

    pipeCapacity.release(Integer.MAX_VALUE);
    for (int index = 0; index < LogWriter.MAX_QUEUED_COUNT; index++) {
      assertThat(entries.take()).endsWith("entry " + index);
    }
    assertThat(entries.take()).contains("7 entries were dropped");
    assertThat(entries.take()).isEqualTo("exit reason");
  }

  @Test
  void messageCanNeitherStartAnEntryNorControlTheTerminal() throws Exception {
    pipeCapacity.release();
    writer.queueEntry("WARN ", "error\rforged\u001b[2J\n\tat frame");
    assertThat(entries.take()).endsWith("error\n  forged\\u001b[2J\n    at frame");
  }
}
