package dev.surety.node.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.http.HttpRequest.BodyPublishers;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AccountApiTest extends NodeTestBase {
  private static final String PATH = "/v1/providers/applied/accounts/";

  @Test
  void keepsAnOperatorsChangesAmongSixtyThousandAccounts() throws Exception {
    assertThat(applyAccounts(60_000)).hasSize(60_000);
    api.send("PUT", PATH + "added", BodyPublishers.ofString("{\"rate_limit\":\"5/s\"}")).json();
    api.send("DELETE", PATH + "customer-workspace-0", BodyPublishers.noBody()).json();
    api.send("PUT", PATH + "invalid", BodyPublishers.ofString("{rate: 5/s}")).problem(400);

    assertThat(applyAccounts(59_999))
        .hasSize(59_999)
        .contains("added")
        .doesNotContain("customer-workspace-0", "customer-workspace-59999");
    api.append("after", createEvent("a", "1")).json();
  }

  private List<String> applyAccounts(int count) throws Exception {
    String accounts =
        IntStream.range(0, count)
            .mapToObj(
                "      customer-workspace-%d: {rate_limit: 100/m, concurrency: 10}\n"::formatted)
            .collect(Collectors.joining());
    String yaml =
        node.configuration.replace("  applied:\n", "  applied:\n    accounts:\n" + accounts);
    return api.send("PUT", "/v1/providers", BodyPublishers.ofString(yaml))
        .json()
        .at("/providers/0/accounts")
        .valueStream()
        .map(JsonNode::asText)
        .toList();
  }
}
