package dev.surety.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class NestedChangesTest {
  @Test
  void listsOnlyTheKeysThatDiffer() {
    JsonNode change =
        createChange(
            "{\"a\":{\"path\":\"/a\",\"method\":\"GET\"},\"b\":1}",
            "{\"a\":{\"path\":\"/b\",\"method\":\"GET\"},\"c\":[2]}");

    assertThat(NestedChanges.splitChange(change))
        .map(row -> row.valueStream().map(Output::formatValue).collect(Collectors.joining(" ")))
        .containsExactly(
            "replace operations.a.path \"/a\" \"/b\"",
            "remove operations.b 1 -",
            "add operations.c - [2]");
  }

  @Test
  void keepsAChangeOfPlainText() {
    JsonNode change = createChange("{target}", "{}");

    assertThat(NestedChanges.splitChange(change)).containsExactly(change);
  }

  private static JsonNode createChange(String from, String to) {
    return JsonNodeFactory.instance
        .objectNode()
        .put("change", "replace")
        .put("key", "operations")
        .put("from", from)
        .put("to", to);
  }
}
