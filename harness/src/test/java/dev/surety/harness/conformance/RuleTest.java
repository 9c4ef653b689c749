package dev.surety.harness.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RuleTest {
  @Test
  void namesASectionOfTheProtocol() throws IOException {
    List<String> anchors =
        Files.readAllLines(Path.of("../docs/reference/worker-protocol.md")).stream()
            .filter(line -> line.startsWith("##"))
            .map(line -> line.replaceFirst("#+ ", "").replace(' ', '-').toLowerCase(Locale.ROOT))
            .toList();

    assertThat(anchors).containsAll(Stream.of(Rule.values()).map(Rule::getAnchor).toList());
  }

  @Test
  void listsEachCheckInTheManual() throws IOException {
    assertThat(Files.readString(Path.of("../docs/reference/worker-conformance.md")))
        .contains(Stream.of(Check.values()).map(check -> "`" + check + "`").toList());
  }
}
