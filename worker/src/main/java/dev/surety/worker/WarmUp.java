package dev.surety.worker;

import com.google.protobuf.ByteString;
import dev.surety.protocol.NodeMessage;
import dev.surety.sdk.Json;
import dev.surety.worker.host.HostRunner;
import dev.surety.worker.host.LoadedProcessor;
import dev.surety.worker.host.StateCache;
import java.security.GeneralSecurityException;
import java.security.KeyPairGenerator;
import java.security.spec.ECGenParameterSpec;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Initializes Jackson and protobuf while the main thread loads the user's jar and connects. They
 * would otherwise initialize one after the other during the first delivery.
 */
final class WarmUp {
  private WarmUp() {}

  static CompletableFuture<Void> start() {
    Executor newThread = task -> Thread.ofPlatform().name("surety-warm-up").daemon().start(task);
    return CompletableFuture.allOf(
        CompletableFuture.runAsync(() -> Json.encode("warm-up", 0L), newThread),
        CompletableFuture.supplyAsync(WarmUp::runDelivery, newThread));
  }

  /** Does in parallel what the first connection would otherwise do in sequence. */
  static void startTls(WorkerOptions options) {
    if (options.nodeUrls().stream().anyMatch(Credentials::usesTls)) {
      Thread.ofPlatform().name("surety-warm-up").daemon().start(() -> TlsContext.loadLibrary());
      Thread.ofPlatform().name("surety-warm-up").daemon().start(WarmUp::initializeCurve);
      Thread.ofPlatform().name("surety-warm-up").daemon().start(WarmUp::loadPublicAuthorities);
    }
  }

  /** The JDK computes a table for the usual curve of certificates at its first use. */
  private static void initializeCurve() {
    try {
      KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
      generator.initialize(new ECGenParameterSpec("secp256r1"));
      var unused = generator.generateKeyPair();
    } catch (GeneralSecurityException e) {
      Log.logWarning("Cannot initialize the curve secp256r1: " + e);
    }
  }

  /** The JDK parses its own trust store for the first check of a host name, whatever is trusted. */
  private static void loadPublicAuthorities() {
    try {
      Class.forName("sun.security.util.AnchorCertificates");
    } catch (ClassNotFoundException e) {
      // Another JDK has no such step.
    }
  }

  private static ByteString runDelivery() {
    ByteString nodeUrls =
        NodeMessage.newBuilder().putNodeUrls("node", "url").build().toByteString();
    var runner =
        new HostRunner(List.of(LoadedProcessor.of(new TrainingProcessor())), new StateCache(0));
    return nodeUrls.concat(runner.runDelivery(TrainingDeliveries.createDelivery(3)).toByteString());
  }
}
