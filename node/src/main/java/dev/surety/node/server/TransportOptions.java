package dev.surety.node.server;

import dev.surety.node.auth.CertificateFiles;
import dev.surety.node.http.ApiOptions;
import dev.surety.raft.PeerTls;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code surety node} that secure its two ports. */
public final class TransportOptions {
  @Option(
      names = "--tls",
      paramLabel = "DIR",
      description =
          "Serve HTTPS and use mutual TLS between nodes. DIR has ca.pem, ID.pem and ID-key.pem,"
              + " as `surety certificates` creates them.")
  private @Nullable Path tlsDirectory;

  @Option(
      names = "--allow-plaintext",
      description =
          "Listen beyond loopback without TLS. Anyone on the network can then read tokens and"
              + " events.")
  private boolean allowPlaintext;

  /** Throws IllegalArgumentException if {@code address} would expose plaintext without consent. */
  public void checkListenAddress(String option, InetSocketAddress address) {
    boolean loopback = !address.isUnresolved() && address.getAddress().isLoopbackAddress();
    if (!loopback && tlsDirectory == null && !allowPlaintext) {
      throw new IllegalArgumentException(
          "%s: %s is not a loopback address. Use --tls DIR (see `surety certificates`), or --allow-plaintext"
              .formatted(option, address.getHostString()));
    }
  }

  /** Returns the scheme of the node's URL. */
  public String getScheme() {
    return tlsDirectory == null ? "http" : "https";
  }

  public @Nullable PeerTls findPeerTls(String nodeId) {
    if (tlsDirectory == null) {
      return null;
    }
    var files = new CertificateFiles(tlsDirectory);
    var tls = new PeerTls(files.getCertificate(nodeId), files.getKey(nodeId), files.getAuthority());
    for (Path file : List.of(tls.certificateFile(), tls.keyFile(), tls.authorityFile())) {
      if (!Files.isReadable(file)) {
        throw new IllegalArgumentException("--tls: cannot read " + file);
      }
    }
    return tls;
  }

  public ApiOptions.@Nullable Tls findApiTls(String nodeId) {
    PeerTls tls = findPeerTls(nodeId);
    return tls == null
        ? null
        : new ApiOptions.Tls(tls.certificateFile(), tls.keyFile(), tls.authorityFile());
  }
}
