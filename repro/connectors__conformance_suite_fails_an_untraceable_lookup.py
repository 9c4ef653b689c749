#!/usr/bin/env python3
"""ConnectorConformance fails a connector whose lookup answers `untraceable` for a missing effect, as the manual allows.

The subject is the built-in `slack` connector with its default settings, on a correct mock.

Expected: the suite passes. Without the trigger, `messages_never_deleted` is true, so the lookup answers `absent`.
"""
import glob
import pathlib
import subprocess
import sys
import tempfile

sys.dont_write_bytecode = True
import connectors_support as mocks
import support

SOURCE = """
import dev.surety.sdk.connector.*;
import dev.surety.testkit.connector.*;
import java.net.URI;
import java.time.Duration;
import java.util.Map;

public record Subject(String url, String neverDeleted) implements ConformanceSubject {
  public static void main(String[] arguments) {
    try {
      System.out.println("passed " + ConnectorConformance.verifyConnector(new Subject(arguments[0], arguments[1])));
    } catch (AssertionError e) {
      System.out.println("failed " + e.getMessage().replace('\\n', ' '));
    }
  }
  public Connector getConnector() { return new dev.surety.connectors.vendor.SlackConnector(); }
  public URI getUrl() { return URI.create(url + "/api"); }
  public Sample createSample(String key) { return new Sample("C0001", "{\\"text\\":\\"" + key + "\\"}"); }
  public Map<String, String> getSettings() { return Map.of("token", "test-token", "messages_never_deleted", neverDeleted); }
  public int getPageOverflowCount() { return 1; }
  public Duration getSettlementTime() { return Duration.ofMillis(100); }
  public Contract getConfiguredContract() {
    return Contract.builder().requestLifetime(Duration.ofSeconds(1)).lookupLag(Duration.ZERO).build();
  }
  public int countEffects(String key) {
    try (var input = URI.create(url + "/count/" + key).toURL().openStream()) {
      return Integer.parseInt(new String(input.readAllBytes()));
    } catch (java.io.IOException e) {
      throw new java.io.UncheckedIOException(e);
    }
  }
}
"""
slack = mocks.SlackMock()


def create_response(request):
    if request.path.startswith("/count/"):
        return mocks.encode_json(200, sum(message["text"] == request.path[7:] for message in slack.messages))
    return slack.create_response(request)


server = mocks.MockServer(create_response)
jars = [
    path
    for pattern in ("maven/dev/surety/surety-testkit/*/*.jar", "testkit/target/*.jar")
    for path in glob.glob(pattern)
    if not path.endswith(("-sources.jar", "-javadoc.jar", "-tests.jar"))
]
support.require_precondition(jars, "the test kit's jar exists")
with tempfile.TemporaryDirectory() as directory:
    source_file = pathlib.Path(directory, "Subject.java")
    source_file.write_text(SOURCE)
    arguments = [str(source_file), server.url, "false" if mocks.HAS_TRIGGER else "true"]
    result = subprocess.run(
        [support.find_java_tool("java"), "-cp", f"{jars[0]}:{support.get_class_path()}", *arguments],
        capture_output=True,
        text=True,
        timeout=150,
    )
support.require_precondition(result.returncode == 0, f"the suite runs: {result.stderr}")
verdict, detail = result.stdout.strip().split(" ", 1)
mocks.finish_check("passed", verdict, detail)
