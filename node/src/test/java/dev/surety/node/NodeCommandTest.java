package dev.surety.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.surety.node.server.NodeCommand;
import dev.surety.node.server.NodeOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

class NodeCommandTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          --id=a/b                                    | --id: a node id has 1 to 64
          --listen=7400                               | --listen: expected HOST:PORT
          --listen=127.0.0.1:70000                    | --listen: expected HOST:PORT
          --listen=0.0.0.0:7400                       | --allow-plaintext
          --peers=127.0.0.1:7420                      | expected ID=HOST:PORT
          --peers=node-2=127.0.0.1:7420               | must list this node
          --peers=node-1=127.0.0.1:1,b=127.0.0.1:1    | repeats an id or an address
          --partitions=0                              | --partitions: expected 1 to 1024
          --replace-after=soon                        | --replace-after
          --force-recovery=node-2                     | 'node-2' is not in --peers
          --advertise-url=localhost                   | --advertise-url: expected
          --config=missing.yaml                       | missing.yaml
          """)
  void namesTheCauseOfABadOption(String option, String expectedMessage) {
    assertThatThrownBy(() -> parseOptions(option)).hasMessageContaining(expectedMessage);
    assertThat(directory.resolve("data")).doesNotExist();
  }

  @Test
  void advertisesThePeerHostInPlaceOfAWildcard() throws IOException {
    NodeOptions options =
        parseOptions("--listen=0.0.0.0:7400", "--peers=node-1=127.0.0.2:7420", "--allow-plaintext");
    assertThat(options.cluster().member().getUrl()).isEqualTo("http://127.0.0.2:7400");
  }

  private NodeOptions parseOptions(String... options) throws IOException {
    List<String> arguments = new ArrayList<>(List.of(options));
    arguments.add("--data=" + directory.resolve("data"));
    arguments.add("--token-file=" + Files.writeString(directory.resolve("token"), "token"));
    return CommandLine.populateCommand(new NodeCommand(), arguments.toArray(String[]::new))
        .createOptions();
  }
}
