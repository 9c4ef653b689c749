#!/usr/bin/env python3
"""ConnectorConformance checks the http connector on a provider that breaks the contract's `abort`.

The provider answers "aborted" for work that it has accepted and not finished, and then finishes it. A node aborts
accepted work at its TTL, so it would record `expired` for an effect. The subject implements setSettlementSuspended.

Expected: the suite fails. Without the trigger, the provider breaks `abort` in another way: it does not bar an unsent key.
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

public class Subject implements ConformanceSubject {
  static String url;
  public static void main(String[] arguments) {
    url = arguments[0];
    try {
      System.out.println("passed " + ConnectorConformance.verifyConnector(new Subject()));
    } catch (AssertionError e) {
      System.out.println("failed " + e.getMessage().replace('\\n', ' '));
    }
  }
  public Connector getConnector() { return new dev.surety.connectors.http.HttpConnector(); }
  public URI getUrl() { return URI.create(url + "/effects"); }
  public Sample createSample(String key) { return new Sample("target", "{}"); }
  public int countEffects(String key) { return Integer.parseInt(readText("/count/" + key)); }
  public boolean setSettlementSuspended(boolean suspended) { return readText("/suspend/" + suspended).equals("1"); }
  public int getPageOverflowCount() { return 1; }
  public Duration getSettlementTime() { return Duration.ofMillis(100); }
  public Contract getConfiguredContract() {
    return Contract.builder().keyRetention(Duration.ofDays(1)).lookupLag(Duration.ZERO).abort(true).build();
  }
  static String readText(String path) {
    try (var input = URI.create(url + path).toURL().openStream()) {
      return new String(input.readAllBytes());
    } catch (java.io.IOException e) {
      throw new java.io.UncheckedIOException(e);
    }
  }
}
"""
states = {}
is_suspended = False


def create_response(request):
    global is_suspended
    route, *segments = request.path.split("/")[1:]
    if route == "count":
        return mocks.encode_json(200, int(states.get(segments[0]) == "applied"))
    if route == "suspend":
        is_suspended = segments[0] == "true"
        states.update({key: "applied" for key, state in states.items() if state == "pending" and not is_suspended})
        return mocks.encode_json(200, 1)
    if not segments:
        state = states.setdefault(
            request.headers["Idempotency-Key"].strip('"'), "pending" if is_suspended else "applied"
        )
    elif len(segments) == 1:
        state = states.get(segments[0], "absent")
    else:
        if mocks.HAS_TRIGGER:
            states.setdefault(segments[0], "aborted")
        state = "applied" if states.get(segments[0]) == "applied" else "aborted"
    return mocks.encode_json(200, {"state": state})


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
    result = subprocess.run(
        [support.find_java_tool("java"), "-cp", f"{jars[0]}:{support.get_class_path()}", str(source_file), server.url],
        capture_output=True,
        text=True,
        timeout=150,
    )
support.require_precondition(result.returncode == 0, f"the suite runs: {result.stderr}")
verdict, detail = result.stdout.strip().split(" ", 1)
mocks.finish_check("failed", verdict, detail)
