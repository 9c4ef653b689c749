package dev.surety.node.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.net.http.HttpRequest.BodyPublishers;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AccountApiTest extends NodeTestBase {
  private static final String PATH = "/v1/providers/applied/accounts/";
  private static final String LISTING = "/v1/providers/applied/accounts?";

  @Test
  void listsAccountsInPagesWithTheirLimitsAndPauses() throws Exception {
    assertThat(applyAccounts(1000)).contains("customer-workspace-999");
    api.send("POST", PATH + "customer-workspace-99/pause", BodyPublishers.noBody()).json();

    assertThat(listNames("limit=3&prefix=customer-workspace-99")).hasSize(11);
    assertThat(listNames("prefix=unknown")).isEmpty();
    JsonNode page = api.get(LISTING + "limit=2&prefix=customer-workspace-99").json();
    assertThat(page.findValuesAsText("paused")).containsExactly("true", "false");
    assertThat(page.at("/accounts/0/limit/rate").asText()).isEqualTo("100/m");
    assertThat(page.at("/accounts/0/limit/concurrency").asInt()).isEqualTo(10);
    api.get(LISTING + "page_token=" + page.path("next_page_token").asText()).problem(400);
    api.get(LISTING + "limit=0").problem(400);
    api.get("/v1/providers/unknown/accounts").problem(404);
  }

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
    ApiCaller.Reply reply;
    do {
      // The reply waits only a few seconds for the partitions, and a client then repeats it.
      reply = api.send("PUT", "/v1/providers", BodyPublishers.ofString(yaml));
    } while (reply.status() == 503 && reply.body().contains("have not applied it yet"));
    JsonNode provider = reply.json().at("/providers/0");
    List<String> names = listNames("limit=10000");
    assertThat(provider.path("account_count").asInt()).isEqualTo(names.size());
    if (names.size() > 1000) {
      assertThat(provider.get("accounts").isNull()).isTrue();
    } else {
      assertThat(provider.path("accounts").valueStream().map(JsonNode::asText)).isEqualTo(names);
    }
    return names;
  }

  private List<String> listNames(String query) throws Exception {
    List<String> names = new ArrayList<>();
    for (String token = ""; token != null; ) {
      JsonNode page = api.get(LISTING + query + "&page_token=" + token).json();
      page.path("accounts").forEach(account -> names.add(account.path("name").asText()));
      token = page.path("next_page_token").textValue();
    }
    assertThat(names).isSorted().doesNotHaveDuplicates();
    return names;
  }
}
