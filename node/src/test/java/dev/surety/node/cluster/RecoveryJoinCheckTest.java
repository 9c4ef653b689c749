package dev.surety.node.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.node.NodeCommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class RecoveryJoinCheckTest {
  @Test
  void survivorJoinsNoSecondRecoveryInTheSameProcess(@TempDir Path directory) throws IOException {
    ClusterOptions options =
        CommandLine.populateCommand(
                new NodeCommand(),
                "--id=a",
                "--force-recovery=a",
                "--data=" + directory.resolve("a"),
                "--token-file=" + Files.writeString(directory.resolve("token"), "test-token"))
            .createOptions()
            .cluster();
    Path markerFile = directory.resolve("recovery");
    IntPredicate mayJoin =
        ForcedRecovery.createJoinCheck(options, markerFile, new ClusterView("a", _ -> true));
    assertThat(mayJoin.test(0)).isTrue();

    Files.writeString(markerFile, "finished\n");
    assertThat(mayJoin.test(1)).isFalse();
  }
}
