package dev.surety.node.partition;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.protocol.PartitionRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An erasure purges only the evidence that the node has read, so no other may remain. */
class EvidenceFileTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"evidence.tmp", "evidence"})
  void deletesAnInterruptedWriteAndACorruptFile(String name) throws IOException {
    Files.writeString(directory.resolve(name), "customer-42 ada@example.com");

    try (var evidence = new EvidenceFile(directory.resolve("evidence"))) {
      assertThat(evidence.listRequests()).isEmpty();
      assertThat(directory).isEmptyDirectory();
    }
  }

  @Test
  void keepsTheLastCompleteWrite() throws IOException {
    PartitionRequest request = PartitionRequest.newBuilder().setStream("customer-42").build();
    try (var evidence = new EvidenceFile(directory.resolve("evidence"))) {
      evidence.addRequest(request);
    }
    Files.writeString(directory.resolve("evidence.tmp"), "incomplete");

    try (var evidence = new EvidenceFile(directory.resolve("evidence"))) {
      assertThat(evidence.listRequests()).containsExactly(request);
    }
  }
}
