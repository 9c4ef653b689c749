package dev.surety.connectors;

import static dev.surety.connectors.GatewayFixture.KEY;
import static dev.surety.connectors.GatewayFixture.getKindName;
import static dev.surety.protocol.CallKind.CALL_KIND_SEND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.surety.protocol.CallKind;
import dev.surety.protocol.Evidence;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Requests, proofs and codes of the vendors' further operations. JSON here uses single quotes. */
class VendorOperationsTest {
  private static final String POD_NAME = "surety-" + "a".repeat(40);

  @TempDir Path directory;
  @AutoClose private GatewayFixture fixture;

  @BeforeEach
  void createFixture() throws IOException {
    fixture = new GatewayFixture(ConnectorRegistry.load(List.of()));
  }

  @Test
  void sendsAnEnvironmentWithoutExpandingIt() throws IOException {
    configure("kubernetes", "", "{'image':'i','env':{'A':'$(B) $$','B':''}}");
    runCall(CALL_KIND_SEND, 500, "");
    assertThat(fixture.getLastRequest().body())
        .contains(quote("'env':[{'name':'A','value':'$$(B) $$$$'},{'name':'B','value':''}]"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          kubernetes | "" | {'image':'i','env':{'A=B':'c'}} | INVALID | payload.env
          kubernetes | "" | {'image':'i','env':{'A':1}} | INVALID | payload.env
          kubernetes | "" | {'image':'i','env':{'A':'\\u0000'}} | INVALID | payload.env
          kubernetes_delete | "" | {'name':'../secrets/a','namespace':'n','uid':'u'} | INVALID | payload.name
          kubernetes_delete | "" | {'name':'$POD','namespace':'n'} | INVALID | payload.uid
          kubernetes_delete | "" | {'name':'$POD','namespace':'other','uid':'u'} | REFUSED | payload.namespace
          """)
  void rejectsABadPayloadWithoutARequest(
      String connector, String operation, String payload, String kind, String message)
      throws IOException {
    configure(connector, operation, payload);
    Evidence evidence = fixture.runCall(CALL_KIND_SEND);
    assertThat(getKindName(evidence)).isEqualTo(kind);
    assertThat(evidence.getMessage()).contains(message);
    assertThat(fixture.server.requests).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          SEND | 200 | {'metadata':{'name':'$POD','uid':'u'}} | APPLIED
          SEND | 404 | {'kind':'Status','reason':'NotFound','details':{'name':'$POD'}} | APPLIED
          SEND | 404 | {'kind':'Status','reason':'NotFound','details':{'name':'n'}} | MISCONFIGURED
          SEND | 409 | {'kind':'Status','reason':'Conflict','message':'the UID in the precondition (u) does not match'} | DECLINED
          SEND | 409 | {'kind':'Status','reason':'Conflict','message':'the object has been modified'} | UNKNOWN
          LOOKUP | 200 | {'metadata':{'name':'$POD','uid':'u'}} | ABSENT
          LOOKUP | 200 | {'metadata':{'name':'$POD','uid':'u','deletionTimestamp':'2027-01-01T00:00:00Z'}} | APPLIED
          LOOKUP | 200 | {'metadata':{'name':'$POD','uid':'v','deletionTimestamp':'2027-01-01T00:00:00Z'}} | UNTRACEABLE
          """)
  void readsADeletion(String callName, int status, String body, String kind) throws IOException {
    configure(
        "kubernetes_delete",
        "",
        "{'name':'$POD','namespace':'n','uid':'u','phase':'Running','podIP':'192.0.2.1'}");
    Evidence evidence = runCall(CallKind.valueOf("CALL_KIND_" + callName), status, body);
    assertThat(getKindName(evidence)).isEqualTo(kind);
    assertThat(evidence.getAttemptOnly()).isEqualTo(kind.equals("DECLINED"));
  }

  private Evidence runCall(CallKind kind, int status, String body, String... headerLines) {
    Evidence evidence = fixture.runCall(kind, status, quote(body), headerLines);
    fixture.pageCursor = getKindName(evidence).equals("MORE_PAGES") ? evidence.getHandle() : "";
    return evidence;
  }

  private void configure(String connector, String operation, String payload, String... settings)
      throws IOException {
    String timing = ", contract: {request_lifetime: 1m, lookup_lag: 1s}";
    String required =
        switch (connector) {
          case "slack", "github" -> timing;
          case "kubernetes" -> ", namespace: n, contract: {key_retention: 1h}";
          case "kubernetes_delete" -> ", namespace: n";
          default -> "";
        };
    Path token = Files.writeString(directory.resolve("token"), "vendor-token");
    fixture.configure(
        "connector: %s, url: '$URL', token: 'file:%s'%s, %s"
            .formatted(connector, token, required, String.join(", ", settings)));
    fixture.request.setOperation(operation);
    fixture.request.setTarget(connector.equals("github") ? "balsa/app" : "C0001");
    fixture.setPayload(quote(payload));
    fixture.handle = connector.equals("stripe") ? "pi_1" : "";
  }

  private static String quote(String json) {
    return json.replace('\'', '"').replace("$POD", POD_NAME).replace("$KEY", KEY);
  }
}
