import com.google.protobuf.StringValue;
import io.grpc.*;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.protobuf.ProtoUtils;
import io.grpc.stub.*;
import java.io.*;
import java.net.*;
import java.util.*;
import java.util.concurrent.CountDownLatch;

/** Times a new JVM from its spawn to the first message that it receives. See run.sh. */
public class Transport {
  /** Arguments: the repeat count, then the JVM options of each variant, ending in its class. */
  public static void main(String[] arguments) throws Exception {
    InetAddress loopback = InetAddress.getLoopbackAddress();
    Server grpc = NettyServerBuilder.forAddress(new InetSocketAddress(loopback, 0))
        .addService(ServerServiceDefinition.builder("test")
            .addMethod(GrpcClient.METHOD, ServerCalls.asyncBidiStreamingCall(out -> new Observer(out::onNext)))
            .build())
        .build().start();
    var plain = new ServerSocket(0, 50, loopback);
    Thread.ofPlatform().daemon().start(() -> serveUpgrades(plain));
    Map<String, List<Long>> times = new LinkedHashMap<>();
    for (int round = 0; round < Integer.parseInt(arguments[0]); round++) {
      for (String variant : Arrays.copyOfRange(arguments, 1, arguments.length)) {
        List<String> command = new ArrayList<>(List.of(System.getProperty("java.home") + "/bin/java",
            "-XX:+UseSerialGC", "-Xlog:disable", "-cp", System.getProperty("java.class.path")));
        command.addAll(List.of(variant.split(" ")));
        command.add("" + (variant.endsWith("GrpcClient") ? grpc.getPort() : plain.getLocalPort()));
        long startNs = System.nanoTime();
        Process process = new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.DISCARD).start();
        if (!"hello".equals(process.inputReader().readLine())) throw new IOException(variant + " failed");
        times.computeIfAbsent(variant, key -> new ArrayList<>()).add((System.nanoTime() - startNs) / 1_000_000);
        process.waitFor();
      }
    }
    times.forEach((variant, list) -> System.out.println(variant + " " + list.stream().sorted().toList()));
    grpc.shutdownNow();
  }

  static void serveUpgrades(ServerSocket server) {
    while (true) {
      try (Socket socket = server.accept()) {
        socket.setTcpNoDelay(true);
        UpgradeClient.skipHead(socket.getInputStream());
        socket.getOutputStream().write("HTTP/1.1 101 Switching Protocols\r\n\r\n".getBytes());
        StringValue.parseDelimitedFrom(socket.getInputStream()).writeDelimitedTo(socket.getOutputStream());
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}

record Observer(java.util.function.Consumer<StringValue> onMessage) implements StreamObserver<StringValue> {
  public void onNext(StringValue message) { onMessage.accept(message); }
  public void onError(Throwable error) {}
  public void onCompleted() {}
}

class GrpcClient {
  static final MethodDescriptor<StringValue, StringValue> METHOD = MethodDescriptor
      .newBuilder(ProtoUtils.marshaller(StringValue.getDefaultInstance()), ProtoUtils.marshaller(StringValue.getDefaultInstance()))
      .setType(MethodDescriptor.MethodType.BIDI_STREAMING).setFullMethodName("test/Connect").build();

  public static void main(String[] arguments) throws Exception {
    ManagedChannel channel = Grpc.newChannelBuilderForAddress("127.0.0.1", Integer.parseInt(arguments[0]),
        InsecureChannelCredentials.create()).directExecutor().build();
    var received = new CountDownLatch(1);
    ClientCalls.asyncBidiStreamingCall(channel.newCall(METHOD, CallOptions.DEFAULT), new Observer(message -> {
      System.out.println(message.getValue());
      received.countDown();
    })).onNext(StringValue.of("hello"));
    received.await();
    System.exit(0);
  }
}

class UpgradeClient {
  public static void main(String[] arguments) throws Exception {
    try (var socket = new Socket("127.0.0.1", Integer.parseInt(arguments[0]))) {
      socket.setTcpNoDelay(true);
      socket.getOutputStream().write("GET /v1/worker HTTP/1.1\r\nUpgrade: surety-worker\r\n\r\n".getBytes());
      skipHead(socket.getInputStream());
      StringValue.of("hello").writeDelimitedTo(socket.getOutputStream());
      System.out.println(StringValue.parseDelimitedFrom(socket.getInputStream()).getValue());
    }
  }

  static void skipHead(InputStream input) throws IOException {
    for (int lastBytes = 0; lastBytes != 0x0d0a0d0a; ) lastBytes = lastBytes << 8 | input.read();
  }
}
