package dev.surety.worker;

import com.google.protobuf.ByteString;
import dev.surety.protocol.*;
import java.io.*;
import java.net.*;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.Semaphore;

/**
 * Stands in for the nodes: starts a worker and sends it a third of deploy-production's storm over
 * TLS. Arguments: RUN_COUNT, then DISTRIBUTION=JVM_OPTIONS for each variant. Prints medians.
 */
public class StormDriver {
  static final int DELIVERY_COUNT = Integer.getInteger("count", 17_000), BATCH_SIZE = 100, CREDIT = Integer.getInteger("credit", 4000);

  public static void main(String[] arguments) throws Exception {
    List<byte[]> messages = createMessages();
    Map<String, List<double[]>> runs = new LinkedHashMap<>();
    try (var credentials = new TrainingCredentials(); ServerSocket server = credentials.openServerSocket()) {
      for (int run = 0; run < Integer.parseInt(arguments[0]); run++) {
        for (String variant : List.of(arguments).subList(1, arguments.length)) {
          runs.computeIfAbsent(variant, _ -> new ArrayList<>()).add(runWorker(variant, credentials, server, messages));
        }
      }
    }
    System.out.println("hello_ms first_ms last_ms cpu_ms(user system) faults/1000");
    runs.forEach((variant, rows) -> {
      for (int column = 0; column < 7; column++) {
        int index = column;
        System.out.printf("%6.0f", rows.stream().mapToDouble(row -> row[index]).sorted().toArray()[rows.size() / 2]);
      }
      System.out.println("  " + variant);
    });
  }

  static double[] runWorker(String variant, TrainingCredentials credentials, ServerSocket server, List<byte[]> messages) throws Exception {
    String[] parts = variant.split("=", 2);
    String url = "https://127.0.0.1:" + server.getLocalPort();
    var builder = new ProcessBuilder(parts[0] + "/bin/surety", "worker", "--nodes", url, "--token-file", "" + credentials.tokenFile,
        "--ca-file", "" + credentials.caFile, "--processors", parts[0] + "/examples/surety-examples.jar")
        .redirectErrorStream(true).redirectOutput(new File("worker.log"));
    builder.environment().put("SURETY_JAVA_OPTS", parts[1]);
    server.setSoTimeout(50);
    try { while (true) server.accept().close(); } catch (SocketTimeoutException e) { server.setSoTimeout(0); }
    long startNs = System.nanoTime();
    Process worker = builder.start();
    double[] row = new double[7];
    try (Socket socket = server.accept()) {
      socket.setTcpNoDelay(true);
      var input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
      OutputStream output = socket.getOutputStream();
      for (int last = 0; last != 0x0d0a0d0a; ) last = last << 8 | input.readUnsignedByte();
      output.write(("HTTP/1.1 101 OK\r\n" + WorkerProtocol.NODE_ID_HEADER + ": n\r\n" + WorkerProtocol.FEATURE_VERSION_HEADER + ": 3\r\n\r\n").getBytes());
      input.readNBytes(input.readInt());
      row[0] = (System.nanoTime() - startNs) / 1e6;
      output.write(encodeMessage(NodeMessage.newBuilder().setAccepted(true).putNodeUrls("n", url)));
      var credit = new Semaphore(CREDIT);
      Thread.ofPlatform().daemon().start(() -> {
        try {
          for (byte[] message : messages) { credit.acquire(BATCH_SIZE); output.write(message); }
        } catch (Exception e) { e.printStackTrace(); }
      });
      for (int count = 0; count < DELIVERY_COUNT; ) {
        for (DeliveryResult result : WorkerMessage.parseFrom(input.readNBytes(input.readInt())).getResultsList()) {
          if (!result.getError().isEmpty()) throw new IOException(result.getError());
          if (count++ == 0) row[1] = (System.nanoTime() - startNs) / 1e6;
          credit.release();
        }
      }
      row[2] = (System.nanoTime() - startNs) / 1e6;
      String stat = Files.readString(Path.of("/proc/" + worker.pid() + "/stat"));
      String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ");
      row[4] = 10 * (Long.parseLong(fields[11]) + Long.parseLong(fields[13]));
      row[5] = 10 * (Long.parseLong(fields[12]) + Long.parseLong(fields[14]));
      row[3] = row[4] + row[5];
      row[6] = Long.parseLong(fields[7]) / 1000.0;
      worker.destroy();
    } finally {
      worker.destroy();
      worker.waitFor();
    }
    return row;
  }

  static List<byte[]> createMessages() {
    var random = new Random(1);
    List<byte[]> messages = new ArrayList<>();
    for (int first = 0; first < DELIVERY_COUNT; first += BATCH_SIZE) {
      var message = NodeMessage.newBuilder();
      for (int number = first; number < first + BATCH_SIZE; number++) {
        double bytes = random.nextInt(100) == 0 ? 65536 : Math.exp(random.nextDouble(Math.log(256), Math.log(8192)));
        var files = new StringJoiner(",", "{\"revision\":2,\"files\":[", "]}");
        for (int index = 0; index < Math.round(bytes / 85); index++) {
          files.add("{\"digest\":\"%022d\",\"path\":\"%019d\",\"size_bytes\":%d}".formatted(random.nextLong(1L << 62), random.nextLong(1L << 62), random.nextInt(100_000, 999_999)));
        }
        String data = "{\"block_ms\":%d,\"effects\":[{\"provider\":\"instant\",\"target\":\"target-0\",\"payload\":{}}],\"padding\":\"%s\"}"
            .formatted(number < 670 || random.nextInt(5) == 0 ? 50 : 0, "x".repeat(170));
        var delivery = Delivery.newBuilder().setPartition(number % 12).setEpoch((1L << 60) + number).setBaseEpoch(1L << 59)
            .setStream("0123abcd-project-" + number).setProcessorId("workspace").setStateIncluded(true)
            .addState(StateEntry.newBuilder().setKey("workspace").setValueJson(ByteString.copyFromUtf8("" + files)))
            .addEvents(DeliveredEvent.newBuilder().setOffset(5).setTimeMs(1L << 40).setEvent(
                Event.newBuilder().setId("abcdef01.5." + number).setType("workspace.changed").setData(ByteString.copyFromUtf8(data))));
        if (Boolean.getBoolean("relay")) {
          delivery.setProcessorId("relay").clearState().addState(StateEntry.newBuilder().setKey("event_count").setValueJson(ByteString.copyFromUtf8("" + number)))
              .addState(StateEntry.newBuilder().setKey("padding").setValueJson(ByteString.copyFromUtf8('"' + "x".repeat(1024) + '"')));
        }
        message.addDeliveries(delivery);
      }
      messages.add(encodeMessage(message));
    }
    return messages;
  }

  static byte[] encodeMessage(NodeMessage.Builder message) {
    byte[] bytes = message.build().toByteArray();
    return java.nio.ByteBuffer.allocate(4 + bytes.length).putInt(bytes.length).put(bytes).array();
  }
}
