package dev.surety.node.http;

import dev.surety.node.ProcessLimits;
import dev.surety.node.auth.TokenFile;
import dev.surety.node.server.ApiServer;
import dev.surety.protocol.ResourceBudget;
import dev.surety.raft.PeerTls;
import dev.surety.raft.TlsReloader;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Settings of an {@link ApiServer}.
 *
 * @param port 0 picks a free port
 * @param tls null for plain HTTP
 */
public record ApiOptions(
    String host, int port, TokenFile tokenFile, @Nullable Tls tls, Capacity capacity) {
  /** PEM files: a certificate chain, its unencrypted private key, and its authority. */
  public record Tls(Path certificateFile, Path keyFile, Path authorityFile) {
    public <T> TlsReloader<T> createReloader(String purpose, TlsReloader.Loader<T> loader)
        throws IOException {
      return new TlsReloader<>(
          new PeerTls(certificateFile, keyFile, authorityFile), purpose, loader);
    }
  }

  /**
   * What one node holds for its clients.
   *
   * @param requests bodies of requests that are not answered yet
   * @param pages large responses that their clients have not received yet
   * @param unsentOutput what sockets have not taken of all output, beyond its page
   * @param transferTimeout how long a client may take to send one body or to receive one page
   */
  public record Capacity(
      ResourceBudget requests,
      ResourceBudget pages,
      ResourceBudget unsentOutput,
      int tailCount,
      Duration transferTimeout) {
    public static final Capacity DEFAULT =
        new Capacity(
            ProcessLimits.MEMORY.requestBodies,
            ProcessLimits.MEMORY.pages,
            ProcessLimits.MEMORY.unsentOutput,
            ProcessLimits.TAIL_COUNT,
            Duration.ofSeconds(60));

    /** Uses budgets outside the node's pools. */
    public Capacity(
        long requestBytes, long responseBytes, int tailCount, Duration transferTimeout) {
      this(
          new ResourceBudget(requestBytes),
          new ResourceBudget(responseBytes),
          new ResourceBudget(responseBytes),
          tailCount,
          transferTimeout);
    }
  }

  public static ApiOptions of(String host, int port, TokenFile tokenFile, @Nullable Tls tls) {
    return new ApiOptions(host, port, tokenFile, tls, Capacity.DEFAULT);
  }
}
