#!/usr/bin/env python3
"""ConnectorConformance fails the built-in `http` connector under a contract with `abort` and no lookup, on a correct mock.

docs/connectors.md#http: "a 202 if the contract has `lookup_lag` or `abort`" is pending. The suite allows `pending` only with a lookup.

Expected: the suite passes, as on 0.2.0. Without the trigger, the contract also has `lookup_lag`.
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

public record Subject(String url, boolean hasLookup) implements ConformanceSubject {
  public static void main(String[] arguments) {
    try {
      System.out.println("passed " + ConnectorConformance.verifyConnector(new Subject(arguments[0], arguments[1].equals("true"))));
    } catch (AssertionError e) {
      System.out.println("failed " + e.getMessage().replace('\\n', ' '));
    }
  }
  public Connector getConnector() { return new dev.surety.connectors.http.HttpConnector(); }
  public URI getUrl() { return URI.create(url + "/effects"); }
  public Sample createSample(String key) { return new Sample("customer", "{}"); }
  public int getPageOverflowCount() { return 1; }
  public Duration getSettlementTime() { return Duration.ofMillis(100); }
  public Contract getConfiguredContract() {
    var builder = Contract.builder().keyRetention(Duration.ofHours(24)).abort(true);
    return (hasLookup ? builder.lookupLag(Duration.ZERO) : builder).build();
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
states_by_key: dict[str, str] = {}


def create_response(request):
    route, *segments = request.path.strip("/").split("/")
    if route == "count":
        return mocks.encode_json(200, int(states_by_key.get(segments[0]) == "applied"))
    if request.method == "GET":
        state = states_by_key.get(segments[0], "absent")
    elif segments:
        state = states_by_key.setdefault(segments[0], "aborted")
    else:
        state = states_by_key.setdefault(request.headers["Idempotency-Key"].strip('"'), "applied")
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
