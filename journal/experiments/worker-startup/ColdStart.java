import com.google.protobuf.ByteString;
import dev.surety.protocol.*;
import java.io.*;
import java.net.*;
import java.nio.file.*;
import java.util.*;

/**
 * Spawns a worker and offers it DELIVERY_COUNT relay deliveries (1 KB of state, a 256-byte payload) with a credit of 2,000.
 * Prints the milliseconds from the spawn to its hello, first result and last result, and its CPU time, as median (min-max).
 * Usage: java -cp 'LIB/*' ColdStart.java ROUND_COUNT DELIVERY_COUNT 'NAME=COMMAND' ...
 */
public class ColdStart {
  public static void main(String[] arguments) throws Exception {
    List<byte[]> batches = new ArrayList<>();
    for (int batch = 0; batch < Integer.parseInt(arguments[1]) / 100; batch++) batches.add(createBatch(batch));
    Path token = Files.writeString(Files.createTempFile("token", ""), "none");
    Map<String, List<long[]>> runs = new LinkedHashMap<>();
    for (int round = 0; round < Integer.parseInt(arguments[0]); round++) {
      for (String variant : Arrays.copyOfRange(arguments, 2, arguments.length)) {
        String[] parts = variant.split("=", 2);
        runs.computeIfAbsent(parts[0], key -> new ArrayList<>()).add(measureRun(parts[1], token, batches));
      }
    }
    Files.delete(token);
    runs.forEach((name, list) -> {
      System.out.print("| " + name + " |");
      for (int column = 0; column < 4; column++) {
        int index = column;
        long[] values = list.stream().mapToLong(run -> run[index]).sorted().toArray();
        System.out.printf(" %d (%d-%d) |", values[values.length / 2], values[0], values[values.length - 1]);
      }
      System.out.println();
    });
  }

  static long[] measureRun(String commandText, Path token, List<byte[]> batches) throws Exception {
    try (var server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      server.setSoTimeout(20_000);
      List<String> command = new ArrayList<>(List.of(commandText.trim().split(" +")));
      command.addAll(List.of("--nodes", "http://127.0.0.1:" + server.getLocalPort(), "--token-file", token.toString()));
      long startNs = System.nanoTime();
      Process process = new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.DISCARD).start();
      try (Socket socket = server.accept()) {
        socket.setTcpNoDelay(true);
        var input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
        for (int lastBytes = 0; lastBytes != 0x0d0a0d0a; ) lastBytes = lastBytes << 8 | input.readUnsignedByte();
        socket.getOutputStream().write("HTTP/1.1 101 OK\r\nSurety-Node-Id: n\r\n\r\n".getBytes());
        input.readNBytes(input.readInt());
        long helloNs = System.nanoTime(), firstNs = 0;
        int sentCount = 0, resultCount = 0;
        while (resultCount < batches.size() * 100) {
          while (sentCount < batches.size() && sentCount * 100 - resultCount < 2000) socket.getOutputStream().write(batches.get(sentCount++));
          for (DeliveryResult result : WorkerMessage.parseFrom(input.readNBytes(input.readInt())).getResultsList()) {
            if (result.getOutputsCount() != 1) throw new IOException("result: " + result);
            if (resultCount++ == 0) firstNs = System.nanoTime();
          }
        }
        return new long[] {(helloNs - startNs) / 1_000_000, (firstNs - startNs) / 1_000_000,
            (System.nanoTime() - startNs) / 1_000_000, process.info().totalCpuDuration().orElseThrow().toMillis()};
      } finally {
        process.destroyForcibly().waitFor();
      }
    }
  }

  static byte[] createBatch(int batch) throws IOException {
    var message = NodeMessage.newBuilder();
    for (int number = batch * 100; number < batch * 100 + 100; number++) {
      String data = "{\"effects\":[{\"provider\":\"p\",\"target\":\"t\",\"payload\":{\"text\":\"" + "a".repeat(256) + "\"}}]}";
      message.addDeliveries(Delivery.newBuilder().setEpoch(number).setStream("s" + number).setProcessorId("relay").setStateIncluded(true)
          .addState(StateEntry.newBuilder().setKey("event_count").setValueJson(ByteString.copyFromUtf8("1")))
          .addState(StateEntry.newBuilder().setKey("padding").setValueJson(ByteString.copyFromUtf8('"' + "b".repeat(1024) + '"')))
          .addEvents(DeliveredEvent.newBuilder().setOffset(3)
              .setEvent(Event.newBuilder().setId("e" + number).setType("effect.requested").setData(ByteString.copyFromUtf8(data)))));
    }
    var bytes = new ByteArrayOutputStream();
    new DataOutputStream(bytes).writeInt(message.build().getSerializedSize());
    message.build().writeTo(bytes);
    return bytes.toByteArray();
  }
}
