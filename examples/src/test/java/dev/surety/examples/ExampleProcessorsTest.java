package dev.surety.examples;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.surety.sdk.Json;
import dev.surety.sdk.Outcome;
import dev.surety.sdk.StateKey;
import dev.surety.testkit.FakeProvider;
import dev.surety.testkit.ProcessorTestKit;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ExampleProcessorsTest {
  private final ProcessorTestKit kit =
      ProcessorTestKit.create(
          ProcessorTestKit.DEFAULT_START_TIME,
          List.of(
              RelayProcessor::new,
              ChatProcessor::new,
              ChargeProcessor::new,
              ReviewProcessor::new,
              SandboxProcessor::new));

  @Test
  void relayCountsEventsAndPassesPayloadsUnchanged() {
    FakeProvider provider = kit.addProvider("p");
    String payload = "{'price':1.10,'id':123456789012345678901234567890,'text':'é'}";

    appendJson("effect.requested", "{'state':'padding'}");
    appendJson("other", "{}");
    appendJson("effect.requested", "null");
    appendJson(
        "effect.requested",
        "{'effects':[{'provider':'p','target':'a','payload':%s,'ttl_ms':null},".formatted(payload)
            + "{'provider':'p','target':'a'}],'unknown':1}");

    assertThat(provider.getEffects())
        .extracting(effect -> effect.payload().toString().replace('"', '\''))
        .containsExactly(
            "{'event_id':'event-4','event_count':3,'payload':" + payload + "}",
            "{'event_id':'event-4','event_count':3,'payload':null}");
    assertThat(kit.getState("s", "relay", StateKey.of("padding", String.class)))
        .contains("padding");
  }

  @Test
  void relayAppliesTtl() {
    kit.addProvider("p").pause();

    appendJson("effect.requested", "{'effects':[{'provider':'p','target':'a','ttl_ms':5000}]}");
    kit.advanceTime(Duration.ofSeconds(6));

    assertThat(kit.getOutcomes("s")).singleElement().isInstanceOf(Outcome.Expired.class);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          message.requested | chat      | 'text':'hello'
          charge.requested  | payments  | 'amount_cents':250,'currency':'usd'
          review.requested  | reviews   | 'title':'Fix','branch':'fix'
          sandbox.requested | sandboxes | 'image':'ubuntu'
          """)
  void recordsOneObligationWithTheTypedFields(String type, String providerName, String fields) {
    FakeProvider provider = kit.addProvider(providerName);

    appendJson(type, "{'target':'a','padding':'x'," + fields + "}");
    appendJson(type, "{'target':'a','include_source':true," + fields + "}");

    assertThat(provider.getEffects())
        .extracting(effect -> effect.payload().toString().replace('"', '\''))
        .containsExactly(
            "{" + fields + "}", "{'event_id':'event-2','event_count':2," + fields + "}");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {"'amount_cents':12.5", "'amount_cents':null", "'amount':1"})
  void neverChargesAnAmountThatTheEventDoesNotState(String field) {
    FakeProvider payments = kit.addProvider("payments");

    assertThatThrownBy(
            () -> appendJson("charge.requested", "{'target':'a','currency':'usd'," + field + "}"))
        .hasMessageContaining("amount_cents");
    assertThat(payments.getCallCount()).isZero();
  }

  private void appendJson(String type, String json) {
    kit.append("s", type, Json.decodeTree("test", json.replace('\'', '"').getBytes(UTF_8)));
  }
}
