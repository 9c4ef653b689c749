package dev.surety.node.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.protocol.ClusterMetadata;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class MetadataCopyTest {
  @Test
  @Timeout(60)
  void renewsAUsedSpareFileWithoutAChangeOfTheMetadata(@TempDir Path directory) throws Exception {
    List<Throwable> failures = new CopyOnWriteArrayList<>();
    Path spare = directory.resolve("metadata.spare-0");
    try (var copy =
        new MetadataCopy(
            "a", directory.resolve("metadata"), (_, _) -> {}, (_, cause) -> failures.add(cause))) {
      copy.offerMetadata(ClusterMetadata.newBuilder().setVersion(1).build()).join();
      Files.delete(spare);

      copy.finishStart();

      while (spare.toFile().length() == 0) {
        Thread.sleep(10);
      }
    }
    assertThat(spare).isNotEmptyFile();
    assertThat(failures).isEmpty();
  }
}
