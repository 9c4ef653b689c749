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
  static void measure(String name, Job job) { long start = System.nanoTime(); Object result; try { result = job.run(); } catch (Throwable e) { result = "FAILED " + e; } System.out.printf("%tT %s: %d ms %s%n", System.currentTimeMillis(), name, (System.nanoTime() - start) / 1000000, result == null ? "" : result); }
  static String createText(int size) { byte[] bytes = new byte[size * 3 / 4 + 3]; ThreadLocalRandom.current().nextBytes(bytes); return Base64.getEncoder().encodeToString(bytes).substring(0, size); }
  static String createData(int size) { return "{\"t\":\"" + createText(size - 8) + "\"}"; }
  static String createEvent(String id, int size) { return "{\"id\":\"" + id + "\",\"type\":\"note\",\"data\":" + createData(size) + "}"; }
  static HttpRequest.Builder createRequest(String path) { return HttpRequest.newBuilder(URI.create(urls.get(0) + path)).header("Authorization", "Bearer " + token).header("Content-Type", "application/json"); }
  static int postBody(String stream, String body) throws Exception { return http.send(createRequest("/v1/streams/" + stream + "/events").POST(HttpRequest.BodyPublishers.ofString(body)).build(), HttpResponse.BodyHandlers.discarding()).statusCode(); }
  static Map<Object, Integer> runParallel(int count, java.util.function.IntFunction<Job> jobs) { var results = new ConcurrentHashMap<Object, Integer>(); try (var executor = Executors.newVirtualThreadPerTaskExecutor()) { for (int i = 0; i < count; i++) { Job job = jobs.apply(i); executor.submit(() -> { Object result; try { result = job.run(); } catch (Throwable e) { result = e.toString().substring(0, Math.min(90, e.toString().length())); } results.merge(result, 1, Integer::sum); }); } } return results; }
  static Object runCli(String arguments) throws Exception { return "exit " + new ProcessBuilder("bash", "-c", System.getProperty("surety") + " " + arguments + " --cluster " + directory + " >/dev/null").redirectError(ProcessBuilder.Redirect.appendTo(new File("/tmp/cli.err"))).start().waitFor(); }
  static Object readClient(String stream) { long offset = 0; while (true) { var page = client.read(stream, offset, 10000); offset = page.nextOffset(); if (!page.hasMore()) return offset; } }
  static Object readHttp(String stream) throws Exception { long offset = 0; while (true) { byte[] body = http.send(createRequest("/v1/streams/" + stream + "/events?limit=10000&from=" + offset).build(), HttpResponse.BodyHandlers.ofByteArray()).body(); String end = new String(body, Math.max(0, body.length - 80), Math.min(80, body.length)); var page = json.readTree("{" + end.substring(end.indexOf("\"next_offset"))); offset = page.get("next_offset").asLong(); if (offset >= page.get("end_offset").asLong()) return offset; } }
  static void waitForCursor(String stream) throws Exception { for (int i = 0; i < 6000; i++) { var status = client.getStream(stream); boolean behind = false; for (var p : status.path("processors")) { if (!p.path("failure").isNull() && !p.path("failure").isMissingNode()) throw new IllegalStateException(p.toString()); behind |= p.path("behind").asLong() > 0 || p.path("behind").asBoolean(); } if (!behind) return; Thread.sleep(20); } throw new TimeoutException(client.getStream(stream).toString()); }
  static void measureSize(int size, int serialCount, int bulkCount) throws Exception {
    String s = prefix + "-" + size + "-" + bulkCount; int batchSize = Math.min(10000, (15 << 20) / size); String label = size + " B ";
    measure(label + "HTTP serial x" + serialCount, () -> { var codes = new TreeSet<Integer>(); for (int i = 0; i < serialCount; i++) codes.add(postBody(s + "a", createEvent("e" + i, size))); return codes; });
    measure(label + "client serial x" + serialCount, () -> { for (int i = 0; i < serialCount; i++) client.append(s + "b", NewEvent.ofJson("e" + i, "note", createData(size))); return null; });
    measure(label + "HTTP batches x" + bulkCount, () -> { var codes = new TreeSet<Integer>(); for (int i = 0; i < bulkCount; i += batchSize) codes.add(postBody(s + "c", IntStream.range(i, Math.min(bulkCount, i + batchSize)).mapToObj(k -> createEvent("e" + k, size)).collect(Collectors.joining(",", "[", "]")))); return codes; });
    measure(label + "client async x" + bulkCount, () -> { CompletableFuture<Long> last = null; for (int i = 0; i < bulkCount; i++) last = client.appendAsync(s + "d", NewEvent.ofJson("e" + i, "note", createData(size))); return last.get(); });
    try (var out = Files.newBufferedWriter(Path.of("/tmp/events.jsonl"))) { for (int i = 0; i < bulkCount; i++) out.write(createEvent("e" + i, size) + "\n"); }
    measure(label + "CLI append x" + bulkCount, () -> runCli("append " + s + "e /tmp/events.jsonl"));
    measureReads(label, s + "d", bulkCount);
  }
  static void measureReads(String label, String stream, long count) {
    measure(label + "HTTP read", () -> readHttp(stream));
    measure(label + "client read", () -> readClient(stream));
    measure(label + "client tail", () -> { try (Tail tail = client.tail(stream, 0)) { for (long i = 0; i < count; i++) if (tail.readNext().offset() != i) return "WRONG " + i; } return count; });
    measure(label + "CLI read", () -> runCli("read " + stream + " --json"));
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
  public static void main(String[] args) throws Exception {
    directory = args[0]; var manifest = json.readTree(new File(directory, "cluster.json")); token = manifest.get("token").asText(); urls = manifest.get("nodes").findValuesAsText("url");
    client = SuretyClient.builder(urls.toArray(String[]::new)).token(token).build();
    for (String name : List.of(args).subList(1, args.length)) { switch (name) {
      case "small" -> { measureSize(100, 1000, 100000); measureSize(100, 1000, 1000000); }
      case "large" -> { measureSize(1 << 20, 30, 30); measureSize(1 << 20, 30, 300); }
      case "tails" -> { measureTails(1000, 1000, 100, 3); measureTails(10000, 10000, 100, 3); measureTails(10000, 1, 100, 3); measureTails(1000, 1, 1 << 20, 2); measureTails(10000, 1, 1 << 20, 1); }
      case "history" -> { String s = "history"; for (int m = 0; m < 10; m++) { int first = m * 1000000; measure("append million " + m, () -> { CompletableFuture<Long> last = null; for (int i = first; i < first + 1000000; i++) last = client.appendAsync(s, NewEvent.ofJson("e" + i, "note", createData(100))); return last.get(); }); } measureReads("10M ", s, 10000000); }
      case "state" -> { for (int size : new int[] {1000, 100000, 1000000}) { String s = prefix + "-state" + size;
          measure("state " + size + " replace x50", () -> { for (int i = 0; i < 50; i++) { client.append(s, NewEvent.of("e" + i, "effect.requested", Map.of("state", createText(size)))); waitForCursor(s); } return null; });
          measure("state " + size + " keep x2000", () -> { CompletableFuture<Long> last = null; for (int i = 0; i < 2000; i++) last = client.appendAsync(s, NewEvent.of("k" + i, "effect.requested", Map.of())); last.get(); waitForCursor(s); return client.getProcessorState(s, "relay").findValue("event_count"); }); }
        measure("1000 hosts with 1 MB of state", () -> { for (int i = 0; i < 1000; i++) client.appendAsync(prefix + "-h" + i, NewEvent.of("e", "effect.requested", Map.of("state", createText(1000000)))); for (int i = 0; i < 1000; i++) { client.append(prefix + "-h" + i, NewEvent.of("e1", "note", Map.of())); waitForCursor(prefix + "-h" + i); } return null; });
        measure("resume these 1000 hosts", () -> { var all = IntStream.range(0, 1000).mapToObj(i -> client.appendAsync(prefix + "-h" + i, NewEvent.of("e2", "effect.requested", Map.of()))).toList(); all.forEach(CompletableFuture::join); for (int i = 0; i < 1000; i++) waitForCursor(prefix + "-h" + i); return null; }); }
      case "flood" -> { String body = IntStream.range(0, 15).mapToObj(k -> createEvent("e" + k, 1 << 20)).collect(Collectors.joining(",", "[", "]")); byte[] bytes = body.getBytes();
        measure("100 parallel 15 MiB batches", () -> runParallel(100, i -> () -> http.send(createRequest("/v1/streams/" + prefix + "-f" + i + "/events").POST(HttpRequest.BodyPublishers.ofByteArray(bytes)).build(), HttpResponse.BodyHandlers.discarding()).statusCode()));
        postBody(prefix + "-f", body);
        measure("1000 parallel 4 MiB reads", () -> runParallel(1000, i -> () -> http.send(createRequest("/v1/streams/" + prefix + "-f/events").build(), HttpResponse.BodyHandlers.discarding()).statusCode()));
        for (String accept : List.of("application/json", "text/event-stream")) measure("2000 stalled readers " + accept, () -> { var sockets = new ArrayList<Socket>(); for (int i = 0; i < 2000; i++) sockets.add(openSocket(i, "/v1/streams/" + prefix + "-f/events", accept)); Thread.sleep(6000); measure("  small append and read meanwhile", () -> { client.append(prefix + "-x", NewEvent.of(accept, "note", 1)); return readClient(prefix + "-x"); }); for (var socket : sockets) socket.close(); return null; });
        measure("100 parallel batches of 10,000 with effects", () -> { var result = runParallel(100, i -> () -> client.appendBatch(prefix + "-g" + i, IntStream.range(0, 10000).mapToObj(k -> NewEvent.ofJson("e" + k, "effect.requested", "{\"effects\":[{\"provider\":\"instant\",\"target\":\"t" + k % 64 + "\"}]}")).toList()).size()); for (int i = 0; i < 100; i++) waitForCursor(prefix + "-g" + i); return result; }); }
      case "fill" -> { int count = Integer.getInteger("mebibytes"); String data = createData(1 << 20); measure("fill " + count + " MiB", () -> { CompletableFuture<Long> last = null; for (int i = 0; i < count; i++) last = client.appendAsync("big", NewEvent.ofJson("e" + i, "note", data)); return last.get(); }); }
      case "read" -> { measure("append 5M", () -> runParallel(4, t -> () -> { for (int i = 0; i < 1250000; i += 10000) postBody("long", IntStream.range(i, i + 10000).mapToObj(k -> createEvent(t + "e" + k, 100)).collect(Collectors.joining(",", "[", "]"))); return 200; })); measureReads("5M ", "long", 5000000); }
      default -> throw new IllegalArgumentException(name);
    } }
    System.out.println("END"); System.exit(0);
  }
}
