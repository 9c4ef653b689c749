package dev.surety.connectors;

import static dev.surety.connectors.GatewayFixture.getKindName;
import static dev.surety.protocol.CallKind.CALL_KIND_LOOKUP;
import static dev.surety.protocol.CallKind.CALL_KIND_SEND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.surety.protocol.Evidence;
import dev.surety.protocol.RefusalScope;
import dev.surety.sdk.connector.Connector;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A connector that is compiled into a jar of its own, and that throws on request. */
class UserConnectorTest {
  private static final String SOURCE =
      """
      import dev.surety.sdk.connector.*;

      public class Faulty implements Connector {
        public String getName() { return "faulty"; }
        public Contract declareContract(Contract configured) { return configured; }
        public Exchange buildSend(Call call) {
          switch (call.target()) {
            case "invalid" -> throw new InvalidObligationException("bad payload");
            case "missing-class" -> throw new NoClassDefFoundError("com/example/Missing");
            case "error" -> throw new java.util.ServiceConfigurationError("no implementation");
            case "library" -> throw new InvalidObligationException(org.yaml.snakeyaml.Yaml.class.getName() + " has "
                + org.yaml.snakeyaml.Yaml.class.getDeclaredMethods().length + " methods");
            case "null" -> { return null; }
            default -> {}
          }
          return new Exchange(ProviderRequest.post("/" + call.target()), response -> {
            if (response.getStatus() == 500) throw new java.util.ServiceConfigurationError("no parser");
            if (response.getStatus() != 200) throw new IllegalStateException("bad status");
            return Evidence.applied(response.getJson());
          });
        }
      }
      """;

  @TempDir Path directory;
  @AutoClose private GatewayFixture fixture;

  @BeforeEach
  void createFixture() throws IOException {
    Path source = Files.writeString(directory.resolve("Faulty.java"), SOURCE);
    Path library =
        Files.writeString(
            directory.resolve("Yaml.java"), "package org.yaml.snakeyaml; public class Yaml {}");
    String classPath = System.getProperty("java.class.path");
    assertThat(
            ToolProvider.getSystemJavaCompiler()
                .run(
                    null,
                    null,
                    null,
                    "-proc:none",
                    "-cp",
                    classPath,
                    source.toString(),
                    library.toString()))
        .isZero();
    Path jar = directory.resolve("faulty.jar");
    try (var output = new JarOutputStream(Files.newOutputStream(jar))) {
      output.putNextEntry(new JarEntry("Faulty.class"));
      Files.copy(directory.resolve("Faulty.class"), output);
      output.putNextEntry(new JarEntry("org/yaml/snakeyaml/Yaml.class"));
      Files.copy(directory.resolve("Yaml.class"), output);
      output.putNextEntry(new JarEntry("META-INF/services/" + Connector.class.getName()));
      output.write("Faulty".getBytes(UTF_8));
    }
    fixture = new GatewayFixture(ConnectorRegistry.load(List.of(jar)));
    fixture.configure("connector: faulty, url: '$URL', contract: {key_retention: 1h}");
  }

  @Test
  void anExceptionAfterTheWriteIsUnknown() {
    assertThat(getKindName(fixture.runCall(CALL_KIND_SEND, 200, "{}"))).isEqualTo("APPLIED");

    Evidence evidence = fixture.runCall(CALL_KIND_SEND, 400, "{}");

    assertThat(getKindName(evidence)).isEqualTo("UNKNOWN");
    assertThat(evidence.getMessage()).contains("bad status");
  }

  @Test
  void anErrorAfterTheWriteIsUnknown() {
    assertThat(getKindName(fixture.runCall(CALL_KIND_SEND, 500, "{}"))).isEqualTo("UNKNOWN");
  }

  @Test
  void aConnectorGetsItsOwnVersionOfALibraryThatTheNodeHas() {
    fixture.request.setTarget("library");

    assertThat(fixture.runCall(CALL_KIND_SEND).getMessage()).endsWith("has 0 methods");
  }

  @Test
  void anExceptionBeforeTheWriteIsARefusal() {
    fixture.request.setTarget("invalid");
    assertThat(getKindName(fixture.runCall(CALL_KIND_SEND))).isEqualTo("INVALID");
    for (String target : List.of("missing-class", "error", "null", "unencoded HTTP/1.1\r\n")) {
      fixture.request.setTarget(target);
      Evidence evidence = fixture.runCall(CALL_KIND_SEND);
      assertThat(getKindName(evidence)).isEqualTo("MISCONFIGURED");
      assertThat(evidence.getScope()).isEqualTo(RefusalScope.REFUSAL_SCOPE_TARGET);
    }
    assertThat(fixture.runCall(CALL_KIND_LOOKUP).getMessage()).contains("has no lookup call");
    assertThat(fixture.server.requests).isEmpty();
  }

  @Test
  void aNodeWithoutTheConnectorRefusesTheCall() {
    fixture.provider = fixture.provider.toBuilder().setConnector("other").build();

    assertThat(fixture.runCall(CALL_KIND_SEND).getMessage())
        .contains("unknown connector \"other\"");
    assertThatThrownBy(() -> ConnectorRegistry.load(List.of(directory.resolve("Faulty.java"))))
        .hasMessageContaining("cannot read connector jar");
  }
}
