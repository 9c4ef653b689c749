package dev.surety.harness.load;

import dev.surety.client.ClientBuilder;
import dev.surety.client.NewEvent;
import dev.surety.client.SuretyClient;
import dev.surety.client.SuretyException;
import dev.surety.harness.cluster.ClusterClient;
import java.net.URI;
import java.nio.file.Path;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Appends through the Java client with its default settings, as an application would. */
public final class JavaClientSender implements EventSender, AutoCloseable {
  private final SuretyClient client;
  private volatile boolean closed;

  public JavaClientSender(ClusterClient endpoints, @Nullable Path caFile) {
    String[] nodeUrls = endpoints.getNodeUrls().stream().map(URI::toString).toArray(String[]::new);
    ClientBuilder builder = SuretyClient.builder(nodeUrls).token(endpoints.getToken());
    client = (caFile == null ? builder : builder.certificateAuthority(caFile)).build();
  }

  @Override
  public void sendEvents(LoadRun run, int firstIndex, int count) {
    IntStream.range(firstIndex, firstIndex + count).forEach(index -> sendEvent(run, index));
  }

  @Override
  public void close() {
    closed = true;
    client.close();
  }

  private void sendEvent(LoadRun run, int index) {
    LoadEvent event = run.getEvent(index);
    client
        .appendAsync(
            event.stream(), NewEvent.ofJson(run.getEventId(index), event.type(), event.data()))
        .whenComplete(
            (offset, error) -> {
              if (error == null) {
                run.recordAcknowledgement(index, offset);
              } else {
                handleFailure(
                    run, index, error instanceof CompletionException ? error.getCause() : error);
              }
            });
  }

  private void handleFailure(LoadRun run, int index, @Nullable Throwable error) {
    if (!(error instanceof SuretyException failure)
        || (failure.getStatus() / 100 == 4 && failure.getStatus() != 429)) {
      run.recordRejection(index, String.valueOf(error));
    } else if (!closed) {
      run.recordRefusal("the client's retry timeout");
      // An append can block, which the thread that completes the client's results must not.
      Thread.startVirtualThread(() -> sendEvent(run, index));
    }
  }
}
