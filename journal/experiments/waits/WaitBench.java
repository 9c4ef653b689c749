import com.sun.net.httpserver.HttpServer;
import java.io.*;
import java.net.*;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;
import java.util.stream.*;

/** Times waits, timers and tracing on a local cluster. See run.sh. */
public class WaitBench {
  static String token;
  static int port;
  static Path data;
  static final AtomicLong ids = new AtomicLong();

  public static void main(String[] arguments) throws Exception {
    if (arguments[0].equals("collector")) {
      var server = HttpServer.create(new InetSocketAddress("127.0.0.1", Integer.parseInt(arguments[1])), 0);
      server.createContext("/", exchange -> {
        exchange.getRequestBody().readAllBytes();
        exchange.sendResponseHeaders(200, -1);
        exchange.close();
      });
      server.start();
      return;
    }
    data = Path.of(arguments[1]);
    token = Files.readString(data.resolve("token")).strip();
    port = Integer.parseInt(arguments[2]);
    switch (arguments[0]) {
      case "waits" -> {
        runLoad("warm-up", 300, "?wait=settled");
        for (int round = 0; round < 3; round++) measureAddedTime();
        measureBesideWaits(10_000);
        measureBesideWaits(1);
      }
      case "large" -> measureLargeInputs();
      case "load" -> {
        runLoad("warm-up", 500, "");
        runLoad("load", 500, "");
        probe("latency");
      }
    }
  }

  /** The same event's outcome is received from a live tail, and as the answer of its wait. */
  static void measureAddedTime() throws Exception {
    List<Double> plain = new ArrayList<>(), waited = new ArrayList<>(), added = new ArrayList<>();
    for (int streamIndex = 0; streamIndex < 30; streamIndex++) {
      String path = "/v1/streams/a" + ids.incrementAndGet() + "/events";
      try (var tail = new Connection(); var client = new Connection()) {
        tail.write("GET", path, "", "accept: text/event-stream\r\n");
        BlockingQueue<Long> arrivals = new LinkedBlockingQueue<>();
        Thread.startVirtualThread(() -> {
          try {
            while (true) if (tail.readLine().contains("obligation.settled")) arrivals.add(System.nanoTime());
          } catch (IOException e) {
            // It is closed.
          }
        });
        for (int index = 0; index < 20; index++) {
          Thread.sleep(3);
          long startNs = System.nanoTime();
          String reply = client.send("POST", path + (index % 2 == 0 ? "" : "?wait=settled"), createEvents("effect", 1));
          long endNs = System.nanoTime(), arrivalNs = arrivals.take();
          if (index % 2 == 0) {
            plain.add((arrivalNs - startNs) / 1e6);
          } else {
            require(reply, "\"fulfilled\"");
            waited.add((endNs - startNs) / 1e6);
            added.add((endNs - arrivalNs) / 1e6);
          }
        }
      }
    }
    System.out.printf("to the tail %s | wait %s | wait after its own tail %s%n", format(plain), format(waited), format(added));
  }

  static void measureBesideWaits(int streamCount) throws Exception {
    probe("before");
    long prefix = ids.incrementAndGet();
    var doneCount = new AtomicInteger();
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int index = 0; index < 10_000; index++) {
        String path = "/v1/streams/w" + prefix + "-" + index % streamCount + "/events?wait=settled&timeout=60s";
        int nodePort = port + index % 3; // With 20,000 descriptors, one node holds 3,708.
        threads.submit(() -> {
          try (var client = new Connection(nodePort)) {
            require(client.send("POST", path, createEvents("delayed", 1)), "\"fulfilled\"");
            return doneCount.incrementAndGet();
          }
        });
        if (index % 4 == 0) Thread.sleep(1);
      }
      Thread.sleep(3000);
      try (var client = new Connection()) {
        System.out.println(client.send("GET", "/metrics", "").lines().filter(line -> line.startsWith("surety_http_tails")).toList());
      }
      probe("beside 10,000 waits on " + streamCount + " streams");
      System.out.println("answered meanwhile: " + doneCount);
    }
    System.out.println("settled: " + doneCount);
    probe("after");
  }

  static void probe(String label) throws Exception {
    List<Double> appends = new ArrayList<>(), waits = new ArrayList<>();
    double cpuMs = getCpuMs();
    long startNs = System.nanoTime();
    try (var client = new Connection()) {
      for (int index = 0; System.nanoTime() - startNs < 6e9; index++) {
        appends.add(time(() -> client.send("POST", "/v1/streams/p" + ids.get() % 97 + "/events", createEvents("none", 1))));
        waits.add(time(() -> require(client.send("POST", "/v1/streams/q" + ids.get() % 97 + "/events?wait=settled", createEvents("effect", 1)), "\"fulfilled\"")));
        Thread.sleep(5);
      }
    }
    System.out.printf("%s: append %s | wait %s | nodes' CPU %.0f ms%n", label, format(appends), format(waits), getCpuMs() - cpuMs);
  }

  /** Sends 64 x count events with one effect each, and waits for all outcomes. */
  static void runLoad(String label, int count, String query) throws Exception {
    double cpuMs = getCpuMs();
    long startNs = System.nanoTime();
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int thread = 0; thread < 64; thread++) {
        String prefix = "/v1/streams/l" + ids.incrementAndGet() + "-";
        threads.submit(() -> {
          try (var client = new Connection()) {
            for (int index = 0; index < count; index++) client.send("POST", prefix + index % 50 + "/events" + query, createEvents("effect", 1));
          }
          return null;
        });
      }
    }
    try (var client = new Connection()) {
      while (client.send("GET", "/v1/obligations?limit=1", "").contains("obligation_id")) Thread.sleep(100);
    }
    System.out.printf("%s: %.1f s, nodes' CPU %.0f us an event%n", label, (System.nanoTime() - startNs) / 1e9, (getCpuMs() - cpuMs) * 1000 / 64 / count);
  }

  static void measureLargeInputs() throws Exception {
    runLoad("warm-up", 200, "?wait=settled");
    try (var client = new Connection()) {
      String settled = "/events?wait=settled&timeout=60s", first = createEvents("effect", 1);
      for (int count : new int[] {1, 100, 2000})
        print("settled, events " + count, () -> require(client.send("POST", "/v1/streams/b" + count + settled, createEvents("effect", count)), "\"outcome_count\":" + count));
      print("processed, events 10000", () -> require(client.send("POST", "/v1/streams/c/events?wait=processed", createEvents("none", 10_000)), "\"processed\""));
      client.send("POST", "/v1/streams/old" + settled, first);
      for (int batch = 1; batch <= 100; batch++) {
        client.send("POST", "/v1/streams/old/events?wait=processed", createEvents("none", 10_000));
        if (batch == 1 || batch == 100) print("repeat behind records " + batch * 10_000, () -> require(client.send("POST", "/v1/streams/old" + settled, first), "\"fulfilled\""));
      }
      for (int count : new int[] {1, 100_000}) {
        for (int sent = 0; sent < count; sent += 10_000) client.send("POST", "/v1/streams/s" + count + settled, createEvents("state", Math.min(count, 10_000)));
        String path = "/v1/streams/s" + count + "/processors/bench/state?min_offset=" + (count - 1), key = "e" + ids.get();
        for (int round = 0; round < 3; round++) {
          print("state, keys " + count, () -> require(client.send("GET", path, ""), key));
          print("one key of " + count, () -> require(client.send("GET", path + "&key=" + key, ""), key));
        }
      }
      for (String keep : List.of("true", "false"))
        print("import of 200,000 timers, keep_timers=" + keep, () -> {
          String reply = "";
          for (int batch = 0; batch < 20; batch++)
            reply = client.send("POST", "/v1/streams/t" + keep + "/events?import=true&wait=processed&timeout=60s&keep_timers=" + keep, createEvents("timer", 10_000));
          return require(reply, "\"discarded_timer_count\":" + (keep.equals("true") ? 0 : 200_000));
        });
      for (int round = 0; round < 3; round++) print("page of 100 timers", () -> client.send("GET", "/v1/streams/ttrue/timers", ""));
    }
  }

  static double getCpuMs() {
    return ProcessHandle.allProcesses()
        .filter(process -> process.info().commandLine().filter(line -> line.contains(" node ") && line.contains(data.toString())).isPresent())
        .mapToDouble(process -> process.info().totalCpuDuration().orElseThrow().toMillis()).sum();
  }

  static String createEvents(String type, int count) {
    return IntStream.range(0, count).mapToObj(index -> "{\"id\":\"e" + ids.incrementAndGet() + "\",\"type\":\"" + type + "\"}")
        .collect(Collectors.joining(",", "[", "]"));
  }

  static String require(String reply, String text) {
    if (reply.contains(text)) return reply;
    System.err.println("expected " + text + " in " + reply.substring(Math.max(0, reply.length() - 300)));
    throw new AssertionError();
  }

  static double time(Callable<?> action) throws Exception {
    long startNs = System.nanoTime();
    action.call();
    return (System.nanoTime() - startNs) / 1e6;
  }

  static void print(String label, Callable<?> action) throws Exception {
    System.out.printf("%s: %.1f ms%n", label, time(action));
  }

  static String format(List<Double> values) {
    Collections.sort(values);
    return "p50 %.2f p99 %.2f ms".formatted(values.get(values.size() / 2), values.get(values.size() * 99 / 100));
  }

  static final class Connection implements AutoCloseable {
    final Socket socket;
    final InputStream input;

    Connection() throws IOException {
      this(port);
    }

    Connection(int nodePort) throws IOException {
      socket = new Socket("127.0.0.1", nodePort);
      input = new BufferedInputStream(socket.getInputStream(), 2048);
      socket.setTcpNoDelay(true);
    }

    void write(String method, String path, String body, String headers) throws IOException {
      socket.getOutputStream().write((method + " " + path + " HTTP/1.1\r\nhost: localhost\r\nauthorization: Bearer " + token + "\r\n" + headers
          + "content-type: application/json\r\ncontent-length: " + body.length() + "\r\n\r\n" + body).getBytes());
    }

    String send(String method, String path, String body) throws Exception {
      write(method, path, body, "");
      String status = readLine();
      int length = 0;
      for (String line; !(line = readLine()).isEmpty(); ) if (line.startsWith("content-length: ")) length = Integer.parseInt(line.substring(16));
      String reply = new String(input.readNBytes(length));
      if (!status.contains(" 429 ")) return require(status + reply, " 200 ");
      Thread.sleep(100);
      return send(method, path, body);
    }

    String readLine() throws IOException {
      var line = new StringBuilder();
      for (int next; (next = input.read()) != '\n'; line.append((char) next)) if (next < 0) throw new EOFException();
      return line.toString().strip();
    }

    @Override
    public void close() throws IOException {
      socket.close();
    }
  }
}
