package dev.surety.harness.check;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.surety.harness.provider.Effect;
import dev.surety.harness.provider.PlatformMock;
import dev.surety.harness.provider.ProviderLogEntry;
import dev.surety.harness.provider.ProviderLogEntry.Call;
import dev.surety.harness.provider.ProviderLogEntry.Result;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The ledger accepts the right result, and rejects each single change to it. */
class PlatformLedgerTest {
  private static final ObjectMapper JSON = new ObjectMapper();

  private record Request(String provider, String key, ObjectNode fields) {
    Request(String provider, String key, Map<String, String> fields) {
      this(provider, key, JSON.<ObjectNode>valueToTree(fields));
    }
  }

  private final List<Request> requests =
      new ArrayList<>(
          List.of(
              new Request(
                  PlatformMock.SANDBOXES,
                  "k1",
                  Map.of("account", "acme", "name", "s", "name_header", "s", "image", "i")),
              new Request(PlatformMock.SANDBOXES, "k2", Map.of("account", "acme", "id", "k1")),
              new Request(PlatformMock.MODEL, "k3", Map.of("prompt", "Review:\n+x")),
              new Request(
                  PlatformMock.COMMENTS,
                  "k4",
                  Map.of(
                      "account",
                      "acme",
                      "repository",
                      "r",
                      "number",
                      "7",
                      "body",
                      PlatformMock.createReviewText("k3"))),
              new Request(
                  PlatformMock.PAYMENTS,
                  "k5",
                  Map.of("account", "acme", "customer", "acme", "cents", "125"))));

  @Test
  void acceptsRightResultWithRepeatedModelCall() {
    requests.add(2, requests.get(2));

    assertThat(listDifferences()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4})
  void rejectsMissingEffect(int index) {
    requests.remove(index);

    assertThat(listDifferences()).isNotEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4})
  void rejectsEffectThatIsRepeatedWithAnotherKey(int index) {
    requests.add(new Request(requests.get(index).provider(), "k6", requests.get(index).fields()));

    assertThat(listDifferences()).isNotEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void rejectsSwappedEffects(int index) {
    Collections.swap(requests, index, index + 1);

    assertThat(listDifferences()).isNotEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4})
  void rejectsEachChangedField(int index) {
    ObjectNode fields = requests.get(index).fields();
    for (Map.Entry<String, JsonNode> field : fields.deepCopy().properties()) {
      fields.put(field.getKey(), "124");

      assertThat(listDifferences()).as(field.getKey()).isNotEmpty();
      fields.set(field.getKey(), field.getValue());
    }
  }

  private List<String> listDifferences() {
    var ledger = new PlatformLedger();
    ObjectNode data = JSON.createObjectNode().put("organization", "acme");
    ledger.addEvent("usage.metered", data.deepCopy().put("cents", 100));
    ledger.addEvent("sandbox.opened", data.deepCopy().put("name", "s").put("image", "i"));
    ledger.addEvent(
        "pull_request.opened",
        data.deepCopy().put("repository", "r").put("number", 7).put("diff", "+x"));
    for (Request request : requests) {
      var effect = new Effect(request.key(), "", request.fields().toString(), 0, 0, 0);
      ledger.addEntry(
          new ProviderLogEntry(0, request.provider(), Call.NONE, Result.APPLIED, effect));
    }
    return ledger.listDifferences();
  }
}
