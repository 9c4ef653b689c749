#!/usr/bin/env python3
"""A ledger has idempotency keys, and needs 1.5 s for a charge. It answers a repeat that arrives meanwhile with 409 and
the code "key_in_use". A connector reads every reply with an error code as a decline.

Expected: `verifyConnector` fails it, because the ledger gives that reply during the suite, and applies the charge.
Without the trigger, the ledger gives the same reply to every repeat.
"""
import subprocess

import sdks_support
import support

SOURCE = """
import com.sun.net.httpserver.HttpServer;
import dev.surety.sdk.connector.*;
import dev.surety.testkit.connector.*;
import java.net.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;

public class LedgerTest implements Connector {
  static final Map<String, Boolean> FINISHED_BY_KEY = new ConcurrentHashMap<>();
  static HttpServer ledger;

  public String getName() {
    return "ledger";
  }

  public Contract declareContract(Contract configured) {
    return Contract.builder().keyRetention(Duration.ofHours(24)).build();
  }

  public Exchange buildSend(Call call) {
    var request = ProviderRequest.post("/entries").setHeader("Idempotency-Key", call.idempotencyKey());
    return new Exchange(request, response -> {
      if (response.getStatus() == 201) {
        return Evidence.applied(response.getJson().required("entry"));
      }
      String code = response.getJson().at("/error/code").asText();
      return code.isEmpty() ? Evidence.fromStatus(response.getStatus(), "") : Evidence.declined(code);
    });
  }

  static class Subject implements ConformanceSubject {
    public Connector getConnector() {
      return new LedgerTest();
    }

    public URI getUrl() {
      return URI.create("http://127.0.0.1:" + ledger.getAddress().getPort());
    }

    public Sample createSample(String key) {
      return new Sample("customer", "{}");
    }

    public int countEffects(String key) {
      return FINISHED_BY_KEY.getOrDefault(key, false) ? 1 : 0;
    }
  }

  public static void main(String[] arguments) throws Exception {
    var conflictCount = new AtomicInteger();
    ledger = HttpServer.create(new InetSocketAddress("127.0.0.1", Integer.parseInt(arguments[0])), 16);
    ledger.setExecutor(Executors.newCachedThreadPool());
    ledger.createContext("/", exchange -> {
      String key = exchange.getRequestHeaders().getFirst("Idempotency-Key");
      Boolean isFinished = FINISHED_BY_KEY.putIfAbsent(key, false);
      if (isFinished == null) {
        new CompletableFuture<>().completeOnTimeout(true, 1500, TimeUnit.MILLISECONDS).join();
        FINISHED_BY_KEY.put(key, true);
      }
      boolean isConflict = isFinished != null && !(isFinished && Boolean.parseBoolean(arguments[1]));
      conflictCount.addAndGet(isConflict ? 1 : 0);
      byte[] body = (isConflict ? "{'error':{'code':'key_in_use'}}" : "{'entry':1}").replace('\\'', '"').getBytes();
      exchange.sendResponseHeaders(isConflict ? 409 : 201, body.length);
      exchange.getResponseBody().write(body);
      exchange.close();
    });
    ledger.start();
    String verdict;
    try {
      verdict = "passed " + ConnectorConformance.verifyConnector(new Subject());
    } catch (AssertionError e) {
      verdict = "failed " + e.getMessage().replace('\\n', ' ');
    }
    System.out.println(conflictCount + " " + verdict);
    System.exit(0);
  }
}"""

with support.create_deployment() as deployment:
    class_path = f"{support.get_class_path()}:{deployment.compile_class(SOURCE)}"
    arguments = ["LedgerTest", str(support.PROVIDER_PORT), str(sdks_support.HAS_TRIGGER)]
    result = subprocess.run(
        [support.find_java_tool("java"), "-cp", class_path, *arguments], capture_output=True, text=True, timeout=90
    )
support.require_precondition(result.returncode == 0, f"the suite runs: {result.stderr}")
conflict_count, verdict = result.stdout.strip().split(" ", 1)
support.require_precondition(int(conflict_count) > 0, "the ledger answers a repeat with 409")
sdks_support.finish_check("DECLINED" in verdict, f"expected the suite to fail the false decline, actual: {verdict}")
