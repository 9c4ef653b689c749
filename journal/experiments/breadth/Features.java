import com.fasterxml.jackson.databind.JsonNode;
import dev.surety.client.*;
import java.io.*;
import java.net.http.HttpResponse;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.function.*;
import java.util.stream.*;

/** The cases of Breadth that need their own processors, or many obligations. Each checks its answers. */
final class Features extends Breadth {
  static final List<Process> workers = new ArrayList<>();

  static Object checkEqual(Object expected, Object actual) {
    if (!expected.toString().equals(actual.toString())) throw new IllegalStateException("WRONG: expected " + expected + ", actual " + actual);
    return null;
  }

  static void stopWorkers() throws Exception {
    for (Process worker : workers) worker.destroyForcibly().waitFor();
    workers.clear();
  }

  /** Sends SIGKILL to the two workers, and returns once two new ones are connected. */
  static void restartWorkers(int version) throws Exception {
    stopWorkers();
    waitUntil(() -> countWorkers() == 0);
    Path tokenFile = Files.writeString(Path.of(directory, "breadth-token"), token);
    for (int index = 0; index < 2; index++) {
      workers.add(new ProcessBuilder(System.getProperty("surety"), "worker", "--nodes", String.join(",", urls), "--token-file", tokenFile.toString(),
          "--processors", System.getProperty("processors") + "/v" + version + ".jar")
          .redirectErrorStream(true).redirectOutput(ProcessBuilder.Redirect.appendTo(new File(directory, "breadth-workers.log"))).start());
    }
    waitUntil(() -> countWorkers() == 2);
    Thread.sleep(1500);
  }

  static int countWorkers() {
    for (JsonNode processor : client.getAdmin().getCluster().path("processors")) {
      if (processor.path("id").asText().equals("store")) return processor.path("worker_count").asInt();
    }
    return 0;
  }

  static void waitUntil(Callable<Boolean> condition) throws Exception {
    for (long deadlineMs = System.currentTimeMillis() + 240_000; !condition.call(); Thread.sleep(20)) {
      if (System.currentTimeMillis() > deadlineMs) throw new TimeoutException();
    }
  }

  static JsonNode getJson(String path) throws Exception {
    var response = http.send(createRequest(path).build(), HttpResponse.BodyHandlers.ofByteArray());
    checkEqual(200, response.statusCode());
    return json.readTree(response.body());
  }

  static Object appendEvents(String stream, String type, int first, int end) {
    CompletableFuture<?> last = null;
    for (int index = first; index < end; index += 5000) {
      last = client.appendBatchAsync(stream, IntStream.range(index, Math.min(end, index + 5000)).mapToObj(k -> NewEvent.ofJson("e" + k, type, createData(100))).toList());
    }
    last.join();
    return null;
  }

  static Object checkHash(String stream, String processor, int count, long multiplier) {
    long hash = 0;
    for (int index = 0; index < count; index++) hash = hash * multiplier + ("e" + index).hashCode();
    JsonNode state = client.getProcessorState(stream, processor);
    return checkEqual(count + " " + hash, state.path("count") + " " + state.path("hash"));
  }

  /** Runs {@code task} for each index below {@code count}, on 64 threads. */
  static Object runForEach(int count, IntFunction<Job> task) {
    return checkEqual("{true=64}", runParallel(64, thread -> () -> { for (int index = thread; index < count; index += 64) task.apply(index).run(); return true; }));
  }

  static void measureProcessors() throws Exception {
    restartWorkers(1);
    for (int count : new int[] {100_001, 100_000, 1_000_000}) for (int processorCount : new int[] {1, 10}) {
      String stream = prefix + "-p" + count + "-" + processorCount, type = "to" + processorCount, label = processorCount + " processors, ";
      measure(label + count + " events on one stream", () -> { appendEvents(stream, type, 0, count); waitForCursor(stream); return null; });
      for (int index = 0; index < processorCount; index++) checkHash(stream, "p" + index, count, 31);
      int streamCount = count / 50;
      measure(label + streamCount + " streams of 5 events", () -> {
        runForEach(streamCount, index -> () -> appendEvents(stream + "-" + index, type, 0, 5));
        return runForEach(streamCount, index -> () -> { waitForCursor(stream + "-" + index); return null; });
      });
      runForEach(streamCount, index -> () -> checkHash(stream + "-" + index, "p" + index % processorCount, 5, 31));
      if (count == 1_000_000) measure(label + "200 serial events", () -> { for (int index = 0; index < 200; index++) { appendEvents(stream + "s", type, index, index + 1); waitForCursor(stream + "s"); } return null; });
    }
  }

  static Object writeKeys(String stream, int[] versions, int first, int count, int version, int size) throws Exception {
    int step = Math.min(5000, (4 << 20) / size);
    List<NewEvent> events = new ArrayList<>();
    for (int index = first; index == first || index < first + count; index += step) {
      events.add(NewEvent.of(UUID.randomUUID().toString(), "write", new Processors.Write(index, Math.min(step, first + count - index), version, size)));
    }
    Arrays.fill(versions, first, first + count, version);
    client.appendBatch(stream, events);
    waitForCursor(stream);
    return null;
  }

  static void measureState() throws Exception {
    restartWorkers(1);
    for (int size : new int[] {100_000, 100}) for (int mebibytes : new int[] {3, 30}) {
      int keyCount = (mebibytes << 20) / (size + 13);
      int[] versions = new int[keyCount];
      String stream = prefix + "-s" + size + "-" + mebibytes, label = mebibytes + " MiB in " + keyCount + " keys: ";
      measure(label + "fill", () -> writeKeys(stream, versions, 0, keyCount, 1, size));
      measure(label + "100 serial events, unchanged", () -> { for (int index = 0; index < 100; index++) writeKeys(stream, versions, 0, 0, 0, size); return null; });
      measure(label + "100 serial events, one key each", () -> { for (int index = 0; index < 100; index++) writeKeys(stream, versions, index * 7919 % keyCount, 1, 10 + index, size); return null; });
      measure(label + "change every key", () -> writeKeys(stream, versions, 0, keyCount, 2, size));
      var states = new ArrayList<JsonNode>();
      measure(label + "HTTP read", () -> states.add(getJson("/v1/streams/" + stream + "/processors/store/state").path("state")));
      measure(label + "client read", () -> states.add(client.getProcessorState(stream, "store")));
      measure(label + "CLI read", () -> runCli("processors state " + stream + " store", output -> states.add(json.readTree(output.readAllBytes()))));
      restartWorkers(1);
      measure(label + "first event after a worker restart", () -> writeKeys(stream, versions, 0, 0, 0, size));
      for (JsonNode state : states) {
        checkEqual(keyCount, state.size());
        for (int index = 0; index < keyCount; index++) checkEqual(Processors.createValue(index, versions[index], size), state.path("k" + index).asText());
      }
    }
    for (int hostCount : new int[] {10, 100}) {
      String stream = prefix + "-m" + hostCount + "-", label = hostCount + " hosts of 3 MiB: ";
      measure(label + "fill", () -> runForEach(hostCount, index -> () -> writeKeys(stream + index, new int[31], 0, 31, 1, 100_000)));
      restartWorkers(1);
      for (String phase : List.of("after a worker restart", "again")) measure(label + "20 serial events each, " + phase,
          () -> runForEach(hostCount, index -> () -> { for (int round = 0; round < 20; round++) writeKeys(stream + index, new int[0], 0, 0, 0, 100); return null; }));
    }
  }

  static void measureStateReaders() throws Exception {
    restartWorkers(1);
    for (int index = 0; index < 24; index++) writeKeys(prefix + "-r" + index, new int[314], 0, 314, 1, 100_000);
    measure("240 parallel reads of 24 states of 30 MiB", () -> runParallel(240, index -> () ->
        http.send(createRequest("/v1/streams/" + prefix + "-r" + index % 24 + "/processors/store/state").build(), HttpResponse.BodyHandlers.discarding()).statusCode()));
  }

  static void measureTimers() throws Exception {
    restartWorkers(1);
    for (int[] shape : new int[][] {{100_000, 1000}, {1_000_000, 1000}, {10_000, 1}, {100_000, 1}}) {
      int streamCount = shape[1], count = shape[0] / streamCount, step = Math.min(count, 100);
      String stream = prefix + "-timers" + count + "-", label = shape[0] + " timers on " + streamCount + " streams: ";
      long dueMs = System.currentTimeMillis() + 3000 + shape[0] / 40;
      measure(label + "set", () -> runForEach(streamCount, index -> () -> {
        client.appendBatch(stream + index, IntStream.range(0, count / step).mapToObj(k -> NewEvent.of("e" + k, "schedule", new Processors.Schedule(k * step, step, dueMs))).toList());
        waitUntil(() -> client.getStream(stream + index).findValue("cursor").asLong() >= count / step);
        return null;
      }));
      long slackMs = dueMs - System.currentTimeMillis();
      Thread.sleep(Math.max(0, slackMs));
      measure(label + "fire and process (set " + slackMs + " ms before they were due)", () -> {
        for (int index = 0; index < streamCount; index++) { String name = stream + index; waitUntil(() -> client.getProcessorState(name, "timers").path("count").asLong() >= count); }
        return null;
      });
      runForEach(streamCount, index -> () -> { JsonNode state = client.getProcessorState(stream + index, "timers"); return checkEqual(count + " " + (long) count * (count - 1) / 2, state.path("count") + " " + state.path("hash")); });
    }
  }

  static JsonNode getProvider() {
    for (JsonNode provider : client.getAdmin().listProviders().path("providers")) if (provider.path("name").asText().equals("instant")) return provider;
    throw new IllegalStateException("provider instant: not configured");
  }

  static Object listHttp(String path, int expectedCount) throws Exception {
    Set<String> ids = new HashSet<>();
    for (String query = ""; query != null; ) {
      JsonNode page = getJson(path + "&limit=10000" + query);
      for (JsonNode item : page.path("obligations")) checkEqual(true, ids.add(item.path("obligation_id").asText()));
      query = page.hasNonNull("next_page_token") ? "&page_token=" + page.get("next_page_token").asText() : null;
    }
    return checkEqual(expectedCount, ids.size());
  }

  /** A tenth of the obligations are on stream 0, and the others on 900 streams. */
  static void measureObligations() throws Exception {
    client.getAdmin().setProviderPaused("instant", null, true);
    Thread.sleep(1000);
    String stream = prefix + "-o";
    int previousCount = 0;
    for (int count : new int[] {100_000, 1_000_000}) {
      int addedCount = count - previousCount;
      previousCount = count;
      String label = count + " obligations: ";
      measure(label + "record " + addedCount, () -> {
        runForEach(1000, index -> () -> client.appendBatch(stream + (index % 10 == 0 ? 0 : index), IntStream.range(0, addedCount / 1000).mapToObj(k -> createEffect(count + "-" + index + "-" + k, k % 64)).toList()));
        waitUntil(() -> getProvider().path("open_count").asLong() == count);
        return null;
      });
      measure(label + "HTTP list", () -> listHttp("/v1/obligations?state=open", count));
      List<String> ids = new ArrayList<>();
      measure(label + "client list", () -> { client.listObligations(null, ObligationStatus.Filter.OPEN, null).forEach(item -> ids.add(item.id())); return checkEqual(count, ids.size()); });
      checkEqual(count, new HashSet<>(ids).size());
      measure(label + "CLI list --json", () -> runCli("obligations list --json", output -> checkEqual(count, countLines(output))));
      measure(label + "CLI list", () -> runCli("obligations list", output -> checkEqual(count + 1, countLines(output))));
      measure(label + "first page x100", () -> { for (int index = 0; index < 100; index++) checkEqual(100, getJson("/v1/obligations").path("obligations").size()); return null; });
      measure(label + "get by id x1000", () -> { for (int index = 0; index < 1000; index++) { String id = ids.get(index * (count / 1000)); checkEqual(id, client.getObligation(id).id()); } return null; });
      measure(label + "CLI explain", () -> runCli("obligations explain " + ids.getLast(), Breadth::countLines));
      measure(label + "client list of one small stream", () -> checkEqual(count / 1000, client.listObligations(stream + 1, ObligationStatus.Filter.OPEN, null).count()));
      measure(label + "client list in_doubt", () -> checkEqual(0, client.listObligations(null, ObligationStatus.Filter.IN_DOUBT, null).count()));
      measure(label + "client list of another provider", () -> checkEqual(0, client.listObligations(null, ObligationStatus.Filter.OPEN, "payments").count()));
      measure(label + "providers x10", () -> { for (int index = 0; index < 10; index++) getProvider(); return null; });
    }
    measure("resume, until all are settled", () -> { client.getAdmin().setProviderPaused("instant", null, false); waitUntil(() -> { Thread.sleep(200); return getProvider().path("open_count").asLong() == 0; }); return null; });
    measure("HTTP list of 100000 settled on one stream", () -> listHttp("/v1/streams/" + stream + "0/obligations?state=settled", 100_000));
    measure("client list of the same", () -> checkEqual(100_000, client.listObligations(stream + 0, ObligationStatus.Filter.SETTLED, null).filter(item -> item.outcome().orElseThrow().equals("fulfilled")).count()));
  }

  static void measureHistory() throws Exception {
    restartWorkers(1);
    int[] counts = {1_000_000, 10_000_000};
    for (int count : counts) {
      String stream = "history" + count;
      measure(count + " events: append and process", () -> { appendEvents(stream, "entry", 0, count); waitForCursor(stream); return null; });
      checkHash(stream, "history", count, 31);
      measureReads(count + " events: ", stream, count);
    }
    stopWorkers();
    long startMs = System.currentTimeMillis();
    restartWorkers(2);
    for (int count : counts) {
      String stream = "history" + count;
      measure(count + " events: state rebuild", () -> { appendEvents(stream, "entry", count, count + 1); waitForCursor(stream); return System.currentTimeMillis() - startMs + " ms after the workers' start"; });
      checkHash(stream, "history", count + 1, 37);
    }
  }
}
