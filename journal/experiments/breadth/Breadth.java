import dev.surety.client.*;
import com.fasterxml.jackson.databind.*;
import java.io.*;
import java.net.*;
import java.net.http.*;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;
import java.util.stream.*;
/** Arguments: CLUSTER_DIRECTORY CASE... */
public class Breadth {
  static String token, directory, prefix = Long.toString(System.currentTimeMillis() % 100000); static List<String> urls; static SuretyClient client;
  static HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  static ObjectMapper json = new ObjectMapper();
  interface Job { Object run() throws Exception; }
  interface OutputReader { Object readOutput(InputStream output) throws Exception; }
  static final AtomicLong worstProbeNs = new AtomicLong();
  /** Appends 50 small events a second to 64 other streams, to show what a job costs other clients. */
  static void runProbe() { var probe = SuretyClient.builder(urls.toArray(String[]::new)).token(token).build(); for (int i = 0; ; i++) { long start = System.nanoTime(); probe.appendAsync(prefix + "-probe" + i % 64, NewEvent.ofJson("e" + i, "note", "1")).whenComplete((offset, failure) -> worstProbeNs.accumulateAndGet(System.nanoTime() - start, Math::max)); java.util.concurrent.locks.LockSupport.parkNanos(20_000_000); } }
  static void measure(String name, Job job) { worstProbeNs.set(0); long start = System.nanoTime(); Object result; try { result = job.run(); } catch (Throwable e) { result = "FAILED " + e; } System.out.printf("%tT %s: %d ms [probe %d] %s%n", System.currentTimeMillis(), name, (System.nanoTime() - start) / 1000000, worstProbeNs.get() / 1000000, result == null ? "" : result); }
  static NewEvent createEffect(String id, int target) { return NewEvent.ofJson(id, "effect.requested", "{\"effects\":[{\"provider\":\"instant\",\"target\":\"t" + target + "\"}]}"); }
  static long countLines(InputStream output) throws IOException { long count = 0; byte[] buffer = new byte[65536]; for (int length; (length = output.read(buffer)) > 0; ) for (int i = 0; i < length; i++) if (buffer[i] == '\n') count++; return count; }
  static String createText(int size) { byte[] bytes = new byte[size * 3 / 4 + 3]; ThreadLocalRandom.current().nextBytes(bytes); return Base64.getEncoder().encodeToString(bytes).substring(0, size); }
  static String createData(int size) { return "{\"t\":\"" + createText(size - 8) + "\"}"; }
  static String createEvent(String id, int size) { return "{\"id\":\"" + id + "\",\"type\":\"note\",\"data\":" + createData(size) + "}"; }
  static HttpRequest.Builder createRequest(String path) { return HttpRequest.newBuilder(URI.create(urls.get(0) + path)).header("Authorization", "Bearer " + token).header("Content-Type", "application/json"); }
  static int postBody(String stream, String body) throws Exception { return http.send(createRequest("/v1/streams/" + stream + "/events").POST(HttpRequest.BodyPublishers.ofString(body)).build(), HttpResponse.BodyHandlers.discarding()).statusCode(); }
  static Map<Object, Integer> runParallel(int count, java.util.function.IntFunction<Job> jobs) { var results = new ConcurrentHashMap<Object, Integer>(); try (var executor = Executors.newVirtualThreadPerTaskExecutor()) { for (int i = 0; i < count; i++) { Job job = jobs.apply(i); executor.submit(() -> { Object result; try { result = job.run(); } catch (Throwable e) { result = e.toString().substring(0, Math.min(90, e.toString().length())); } results.merge(result, 1, Integer::sum); }); } } return results; }
  static Object runCli(String arguments, OutputReader reader) throws Exception { Process process = new ProcessBuilder((System.getProperty("surety") + " " + arguments + " --cluster " + directory).split(" ")).redirectError(ProcessBuilder.Redirect.appendTo(new File(directory, "cli.err"))).start(); Object result = reader.readOutput(process.getInputStream()); Features.checkEqual(0, process.waitFor()); return result; }
  static Object readClient(String stream) { long offset = 0; while (true) { var page = client.read(stream, offset, 10000); for (var record : page.records()) if (record.offset() != offset || !record.id().endsWith("e" + offset++)) return "WRONG " + record; if (!page.hasMore()) return offset; } }
  static Object readHttp(String stream) throws Exception { long offset = 0; while (true) { byte[] body = http.send(createRequest("/v1/streams/" + stream + "/events?limit=10000&from=" + offset).build(), HttpResponse.BodyHandlers.ofByteArray()).body(); String end = new String(body, Math.max(0, body.length - 80), Math.min(80, body.length)); var page = json.readTree("{" + end.substring(end.indexOf("\"next_offset"))); offset = page.get("next_offset").asLong(); if (offset >= page.get("end_offset").asLong()) return offset; } }
  static void waitForCursor(String stream) throws Exception { for (int i = 0; i < 12000; i++) { var status = client.getStream(stream); boolean behind = false; for (var p : status.path("processors")) { if (!p.path("failure").isNull() && !p.path("failure").isMissingNode()) throw new IllegalStateException(p.toString()); behind |= p.path("behind").asLong() > 0 || p.path("behind").asBoolean(); } if (!behind) return; Thread.sleep(Math.min(20, 1 + i / 4)); } throw new TimeoutException(client.getStream(stream).toString()); }
  static void measureSize(int size, int serialCount, int bulkCount) throws Exception {
    String s = prefix + "-" + size + "-" + bulkCount; int batchSize = Math.min(10000, (15 << 20) / size); String label = size + " B ";
    measure(label + "HTTP serial x" + serialCount, () -> { var codes = new TreeSet<Integer>(); for (int i = 0; i < serialCount; i++) codes.add(postBody(s + "a", createEvent("e" + i, size))); return codes; });
    measure(label + "client serial x" + serialCount, () -> { for (int i = 0; i < serialCount; i++) client.append(s + "b", NewEvent.ofJson("e" + i, "note", createData(size))); return null; });
    measure(label + "HTTP batches x" + bulkCount, () -> { var codes = new TreeSet<Integer>(); for (int i = 0; i < bulkCount; i += batchSize) codes.add(postBody(s + "c", IntStream.range(i, Math.min(bulkCount, i + batchSize)).mapToObj(k -> createEvent("e" + k, size)).collect(Collectors.joining(",", "[", "]")))); return codes; });
    measure(label + "client async x" + bulkCount, () -> { CompletableFuture<Long> last = null; for (int i = 0; i < bulkCount; i++) last = client.appendAsync(s + "d", NewEvent.ofJson("e" + i, "note", createData(size))); return last.get(); });
    try (var out = Files.newBufferedWriter(Path.of("/tmp/events.jsonl"))) { for (int i = 0; i < bulkCount; i++) out.write(createEvent("e" + i, size) + "\n"); }
    measure(label + "CLI append x" + bulkCount, () -> runCli("append " + s + "e /tmp/events.jsonl", output -> new String(output.readAllBytes()).strip()));
    measureReads(label, s + "d", bulkCount);
  }
  static void measureReads(String label, String stream, long count) {
    measure(label + "HTTP read", () -> readHttp(stream));
    measure(label + "client read", () -> readClient(stream));
    measure(label + "client tail", () -> { try (Tail tail = client.tail(stream, 0)) { for (long i = 0; i < count; i++) if (tail.readNext().offset() != i) return "WRONG " + i; } return count; });
    measure(label + "CLI read", () -> runCli("read " + stream + " --json", output -> Features.checkEqual(count, countLines(output))));
    measure(label + "CLI tail", () -> runCli("tail " + stream + " --json --from 0 --limit " + count, output -> Features.checkEqual(count, countLines(output))));
  }
  static Socket openSocket(int index, String path, String accept) throws Exception { URI url = URI.create(urls.get(index % urls.size())); var socket = new Socket(url.getHost(), url.getPort()); socket.setSoTimeout(40000); socket.getOutputStream().write(("GET " + path + " HTTP/1.1\r\nHost: localhost\r\nAccept: " + accept + "\r\nAuthorization: Bearer " + token + "\r\n\r\n").getBytes()); return socket; }
  static void measureTails(int count, int streamCount, int size, int rounds) throws Exception {
    String s = prefix + "-t" + count + "-" + streamCount + "-" + size + "-"; var sockets = new ConcurrentLinkedQueue<Socket>(); var opened = new CountDownLatch(count); var received = new AtomicInteger(); var errors = new ConcurrentHashMap<String, Integer>();
    String label = count + " tails on " + streamCount + " streams, " + size + " B ";
    measure(label + "open", () -> { for (int i = 0; i < count; i++) { Socket socket = openSocket(i, "/v1/streams/" + s + i % streamCount + "/events", "text/event-stream"); sockets.add(socket);
      Thread.startVirtualThread(() -> { try { var in = socket.getInputStream(); byte[] buffer = new byte[16384]; int length = in.read(buffer); errors.merge(new String(buffer, 0, 12), 1, Integer::sum); opened.countDown(); int state = 0; while ((length = in.read(buffer)) > 0) for (int k = 0; k < length; k++) { byte b = buffer[k]; state = b == '}' ? state + 1 : 0; if (state == 3) received.incrementAndGet(); } errors.merge("closed", 1, Integer::sum); } catch (IOException e) { errors.merge(e.toString(), 1, Integer::sum); } }); } opened.await(30, TimeUnit.SECONDS); return errors; });
    for (int round = 1; round <= rounds; round++) { int r = round; measure(label + "round " + r, () -> { for (int i = 0; i < streamCount; i++) client.appendAsync(s + i, NewEvent.ofJson("e" + r, "note", createData(size))); for (int i = 0; i < 8000 && received.get() < count * r; i++) Thread.sleep(5); return received + " " + errors; }); }
    for (Socket socket : sockets) socket.close();
  }
  /** Starts an append and a read of a new stream every 100 ms for 8 s. */
  static void measureSmallReads(int round) { var timesMs = new ConcurrentLinkedQueue<Long>(); measure("  small append and read meanwhile", () -> { Object result = runParallel(80, i -> () -> { Thread.sleep(100 * i); String stream = prefix + "-x" + round + "-" + i; long start = System.nanoTime(); client.append(stream, NewEvent.of("e0", "note", 1)); Object count = readClient(stream); timesMs.add((System.nanoTime() - start) / 1000000); return count; }); var sorted = timesMs.stream().sorted().toList(); return result + " median " + sorted.get(sorted.size() / 2) + " ms, worst " + sorted.getLast() + " ms"; }); }
  public static void main(String[] args) throws Exception {
    directory = args[0]; var manifest = json.readTree(new File(directory, "cluster.json")); token = manifest.get("token").asText(); urls = manifest.get("nodes").findValuesAsText("url");
    client = SuretyClient.builder(urls.toArray(String[]::new)).token(token).build();
    Thread.ofPlatform().daemon().start(Breadth::runProbe);
    Runtime.getRuntime().addShutdownHook(new Thread(() -> Features.workers.forEach(Process::destroyForcibly)));
    for (String name : List.of(args).subList(1, args.length)) { prefix += "x"; switch (name) {
      case "small" -> { measureSize(100, 1000, 100000); measureSize(100, 1000, 1000000); }
      case "large" -> { measureSize(1 << 20, 30, 30); measureSize(1 << 20, 30, 300); }
      case "tails" -> { measureTails(1000, 1000, 100, 3); measureTails(10000, 10000, 100, 3); measureTails(10000, 1, 100, 3); measureTails(1000, 1, 1 << 20, 2); measureTails(10000, 1, 1 << 20, 1); }
      case "history" -> Features.measureHistory();
      case "processors" -> Features.measureProcessors();
      case "state-readers" -> Features.measureStateReaders();
      case "timers" -> Features.measureTimers();
      case "obligations" -> Features.measureObligations();
      case "state" -> Features.measureState();
      case "flood" -> { String body = IntStream.range(0, 15).mapToObj(k -> createEvent("e" + k, 1 << 20)).collect(Collectors.joining(",", "[", "]")); byte[] bytes = body.getBytes();
        measure("100 parallel 15 MiB batches", () -> runParallel(100, i -> () -> http.send(createRequest("/v1/streams/" + prefix + "-f" + i + "/events").POST(HttpRequest.BodyPublishers.ofByteArray(bytes)).build(), HttpResponse.BodyHandlers.discarding()).statusCode()));
        postBody(prefix + "-f", body);
        measure("1000 parallel 4 MiB reads", () -> runParallel(1000, i -> () -> http.send(createRequest("/v1/streams/" + prefix + "-f/events?limit=" + (1000 + i)).build(), HttpResponse.BodyHandlers.discarding()).statusCode()));
        for (int i = 0; i < 100; i++) { postBody(prefix + "-large" + i, IntStream.range(0, 4).mapToObj(k -> createEvent("e" + k, 1 << 20)).collect(Collectors.joining(",", "[", "]"))); }
        for (int streamCount : new int[] {1, 100}) for (String accept : List.of("application/json", "text/event-stream")) measure("2000 stalled readers, each with another limit, of " + streamCount + " streams " + accept, () -> { var sockets = new ArrayList<Socket>(); for (int i = 0; i < 2000; i++) sockets.add(openSocket(i, "/v1/streams/" + prefix + "-large" + i % streamCount + "/events?limit=" + (1000 + i), accept)); measureSmallReads(streamCount + accept.length()); for (var socket : sockets) socket.close(); Thread.sleep(8000); return null; });
      }
      case "effects" -> { long fulfilledCount = Features.getProvider().path("fulfilled_count").asLong();
        measure("100 parallel batches of 10,000 with effects: stored", () -> runParallel(100, i -> () -> client.appendBatch(prefix + "-g" + i, IntStream.range(0, 10000).mapToObj(k -> createEffect("e" + k, k % 64)).toList()).size()));
        measure("  then processed", () -> { for (int i = 0; i < 100; i++) waitForCursor(prefix + "-g" + i); return null; });
        measure("  then settled", () -> { Features.waitUntil(() -> Features.getProvider().path("open_count").asLong() == 0); return Features.checkEqual(fulfilledCount + 1000000, Features.getProvider().path("fulfilled_count")); }); }
      case "fill" -> { int count = Integer.getInteger("mebibytes"); String data = createData(1 << 20); measure("fill " + count + " MiB", () -> { CompletableFuture<Long> last = null; for (int i = 0; i < count; i++) last = client.appendAsync("big", NewEvent.ofJson("e" + i, "note", data)); return last.get(); }); }
      case "bulk" -> { for (int[] shape : new int[][] {{100, 10000, 1}, {100, 10000, 1}, {1 << 20, 1, 6}}) { String s = prefix += "x"; measure("100 streams, " + shape[2] + " batches of " + shape[1] + " events of " + shape[0] + " B each", () -> runParallel(100, i -> () -> { int count = 0; for (int round = 0; round < shape[2]; round++) count += client.appendBatch(s + i, IntStream.range(count, count + shape[1]).mapToObj(k -> NewEvent.ofJson("e" + k, "note", createData(shape[0]))).toList()).size(); return count; })); } }
      // For a second process, since a job's CPU-bound virtual threads delay the probe of its own.
      case "probe" -> { for (int i = 0; i < Integer.getInteger("seconds"); i++) { Thread.sleep(1000); System.out.print(worstProbeNs.getAndSet(0) / 1000000 + " "); } }
      case "singles" -> { for (int round = 0; round < 16; round++) { int r = round; measure("one append to each of 10000 streams, no tails", () -> { IntStream.range(0, 10000).mapToObj(i -> client.appendAsync(prefix + "-n" + i, NewEvent.ofJson("e" + r, "note", createData(100)))).toList().forEach(offset -> Features.checkEqual(r, offset.join())); return null; }); } }
      default -> throw new IllegalArgumentException(name);
    } }
    System.out.println("END"); System.exit(0);
  }
}
