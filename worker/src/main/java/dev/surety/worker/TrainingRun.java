package dev.surety.worker;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.surety.protocol.DeliveryResult;
import dev.surety.protocol.NodeMessage;
import dev.surety.protocol.WorkerMessage;
import dev.surety.protocol.WorkerProtocol;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.File;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The run from which the JVM builds a worker's AOT cache: a real worker with {@link
 * TrainingProcessor}, against a stand-in for a node in the same process. It runs no user code.
 */
public final class TrainingRun {
  private static final int BATCH_COUNT = 600;
  private static final int BATCH_SIZE = 100;
  private static final int SOCKET_TIMEOUT_MS = 60_000;

  /** Keeps the user's classes loaded until the JVM writes the cache. */
  private static @Nullable ClassLoader userLoader;

  private final DataInputStream input;
  private final DataOutputStream output;

  private TrainingRun(Socket socket) throws IOException {
    socket.setTcpNoDelay(true);
    socket.setSoTimeout(SOCKET_TIMEOUT_MS);
    input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
    output = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
  }

  /** Takes a worker's arguments, of which it uses only --processors. */
  public static void main(String[] arguments)
      throws IOException, GeneralSecurityException, InterruptedException {
    List<Path> userPaths = WorkerOptions.parseProcessorPaths(List.of(arguments));
    try (var credentials = new TrainingCredentials();
        ServerSocket server = credentials.openServerSocket()) {
      server.setSoTimeout(SOCKET_TIMEOUT_MS);
      String url = "https://127.0.0.1:" + server.getLocalPort();
      Worker worker = startWorker(url, credentials);
      try (Socket socket = server.accept()) {
        new TrainingRun(socket).serveWorker(url);
      }
      worker.close();
    }
    loadUserClasses(userPaths);
  }

  /**
   * Loads classes without initializing them. The JVM later uses a cached class only for a class
   * file with the same name, size and checksum, so the unchanged classes of a changed jar still
   * profit.
   */
  private static void loadUserClasses(List<Path> paths) throws IOException {
    userLoader = ProcessorFinder.createClassLoader(paths);
    int failureCount = 0;
    for (String className : ClassScanner.listClasses(paths)) {
      try {
        Class.forName(className, false, userLoader);
      } catch (ClassNotFoundException | LinkageError e) {
        failureCount++; // Libraries have classes for optional dependencies.
      }
    }
    Log.logInfo(failureCount + " classes cannot be loaded and are not cached");
    Log.flushEntries();
  }

  private static Worker startWorker(String url, TrainingCredentials credentials)
      throws IOException {
    WorkerOptions options =
        WorkerOptions.parse(
            List.of(
                "--nodes",
                url,
                "--token-file",
                credentials.tokenFile.toString(),
                "--ca-file",
                credentials.caFile.toString(),
                "--processors",
                "none"));
    List<Path> jars =
        Stream.of(System.getProperty("java.class.path").split(File.pathSeparator, -1))
            .map(Path::of)
            .toList();
    WarmUp.startTls(options);
    CompletableFuture<Void> warmUp = WarmUp.start();
    ClassScanner.findCandidates(jars);
    var unused = ClassScanner.computeBuildId(jars);
    return WorkerMain.startWorker(
        options,
        ProcessorFinder.loadProcessors(
            List.of(TrainingProcessor.class.getName()), ProcessorFinder.createClassLoader(jars)),
        warmUp);
  }

  private void serveWorker(String url) throws IOException {
    int lastBytes = 0;
    while (lastBytes != 0x0d0a0d0a) {
      lastBytes = lastBytes << 8 | input.readUnsignedByte();
    }
    String response =
        "HTTP/1.1 101 OK\r\n%s: training\r\n%s: %d\r\n\r\n"
            .formatted(
                WorkerProtocol.NODE_ID_HEADER,
                WorkerProtocol.FEATURE_VERSION_HEADER,
                WorkerProtocol.FEATURE_VERSION);
    output.write(response.getBytes(UTF_8));
    writeMessage(NodeMessage.newBuilder().setAccepted(true).putNodeUrls("training", url));
    for (int batch = 0; batch < BATCH_COUNT; batch++) {
      NodeMessage.Builder message = NodeMessage.newBuilder();
      for (int index = 0; index < BATCH_SIZE; index++) {
        message.addDeliveries(TrainingDeliveries.createDelivery(batch * BATCH_SIZE + index));
      }
      writeMessage(message);
      readResults(BATCH_SIZE);
    }
  }

  private void readResults(int expectedCount) throws IOException {
    int resultCount = 0;
    while (resultCount < expectedCount) {
      WorkerMessage message = WorkerMessage.parseFrom(input.readNBytes(input.readInt()));
      for (DeliveryResult result : message.getResultsList()) {
        if (!result.getError().isEmpty()) {
          throw new IOException("A training event failed: " + result.getError());
        }
        resultCount++;
      }
    }
  }

  private void writeMessage(NodeMessage.Builder builder) throws IOException {
    NodeMessage message = builder.build();
    output.writeInt(message.getSerializedSize());
    message.writeTo(output);
    output.flush();
  }
}
