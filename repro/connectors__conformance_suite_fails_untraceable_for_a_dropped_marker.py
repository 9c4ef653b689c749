#!/usr/bin/env python3
"""ConnectorConformance fails a keyless lookup that answers `untraceable` for an effect that has lost its marker.

docs/connectors.md#testing-it: the check requires that "an effect that has lost its key is not reported as absent".

The subject is the built-in `slack` connector with its default settings. While markers are dropped, a bot replaces the text and the metadata of each post.

Expected: the suite passes. Without the trigger, `setDroppingMarkers` returns false, so the suite omits that check.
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

public record Subject(String url, boolean canDropMarkers) implements ConformanceSubject {
  public static void main(String[] arguments) {
    try {
      System.out.println("passed " + ConnectorConformance.verifyConnector(new Subject(arguments[0], arguments[1].equals("true"))));
    } catch (AssertionError e) {
      System.out.println("failed " + e.getMessage().replace('\\n', ' '));
    }
  }
  public Connector getConnector() { return new dev.surety.connectors.vendor.SlackConnector(); }
  public URI getUrl() { return URI.create(url + "/api"); }
  public Sample createSample(String key) { return new Sample("C0001", "{\\"text\\":\\"" + key + "\\"}"); }
  public Map<String, String> getSettings() { return Map.of("token", "test-token"); }
  public int getPageOverflowCount() { return 1; }
  public Duration getSettlementTime() { return Duration.ofMillis(100); }
  public Contract getConfiguredContract() {
    return Contract.builder().requestLifetime(Duration.ofSeconds(1)).lookupLag(Duration.ZERO).build();
  }
  public int countEffects(String key) { return Integer.parseInt(fetchText("/count/" + key)); }
  public boolean setDroppingMarkers(boolean dropping) {
    fetchText("/dropping/" + dropping);
    return canDropMarkers;
  }
  String fetchText(String path) {
    try (var input = URI.create(url + path).toURL().openStream()) {
      return new String(input.readAllBytes());
    } catch (java.io.IOException e) {
      throw new java.io.UncheckedIOException(e);
    }
  }
}
"""
slack = mocks.SlackMock()
rewritten_texts: list[str] = []
is_dropping = False


def create_response(request):
    global is_dropping
    if request.path.startswith("/dropping/"):
        is_dropping = request.path.endswith("true")
        return mocks.encode_json(200, {})
    if request.path.startswith("/count/"):
        texts = [message["text"] for message in slack.messages] + rewritten_texts
        return mocks.encode_json(200, texts.count(request.path[7:]))
    response = slack.create_response(request)
    if is_dropping and request.method == "POST":
        rewritten_texts.append(slack.messages[0]["text"])
        slack.messages[0].update(text="[redacted]", metadata={})
    return response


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
    arguments = [str(source_file), server.url, "true" if mocks.HAS_TRIGGER else "false"]
    result = subprocess.run(
        [support.find_java_tool("java"), "-cp", f"{jars[0]}:{support.get_class_path()}", *arguments],
        capture_output=True,
        text=True,
        timeout=150,
    )
support.require_precondition(result.returncode == 0, f"the suite runs: {result.stderr}")
verdict, detail = result.stdout.strip().split(" ", 1)
mocks.finish_check("passed", verdict, detail)
