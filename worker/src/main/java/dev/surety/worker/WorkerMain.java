package dev.surety.worker;

import dev.surety.worker.host.LoadedProcessor;
import java.io.IOException;
import java.nio.file.Path;
import java.security.Security;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.stream.Stream;

/** The {@code surety worker} command. */
public final class WorkerMain {
  private static final int FAILURE_EXIT_CODE = 1;
  private static final int USAGE_EXIT_CODE = 2;

  private WorkerMain() {}

  public static void main(String[] argumentArray) throws InterruptedException {
    List<String> arguments = List.of(argumentArray);
    if (arguments.contains("--help") || arguments.contains("-h")) {
      System.out.print(WorkerOptions.USAGE);
      return;
    }
    WorkerOptions options;
    try {
      options = WorkerOptions.parse(arguments);
    } catch (IllegalArgumentException e) {
      System.err.println("surety worker: " + e.getMessage());
      System.err.println("Run 'surety worker --help' for the options.");
      System.exit(USAGE_EXIT_CODE);
      return;
    }
    limitAddressCache();
    try {
      WarmUp.startTls(options);
      CompletableFuture<Void> warmUp = WarmUp.start();
      List<Path> paths = ProcessorFinder.resolveLinks(options.processorPaths());
      ClassLoader loader = ProcessorFinder.createClassLoader(paths);
      Thread.currentThread().setContextClassLoader(loader);
      Worker worker = startWorker(options, ProcessorFinder.findProcessors(paths, loader), warmUp);
      if (options.healthAddress() != null) {
        HealthServer.start(options.healthAddress(), worker);
      }
      Runtime.getRuntime().addShutdownHook(new Thread(() -> drainOnSignal(worker), "surety-drain"));
    } catch (IllegalArgumentException | IOException e) {
      haltProcess(String.valueOf(e.getMessage()));
    }
    new CountDownLatch(1).await();
  }

  /** A restarted node can have a new address, and the JVM would keep the old one for 30 s. */
  static void limitAddressCache() {
    if (System.getProperty("sun.net.inetaddr.ttl") == null
        && Security.getProperty("networkaddress.cache.ttl") == null) {
      Security.setProperty("networkaddress.cache.ttl", "1");
      Security.setProperty("networkaddress.cache.negative.ttl", "1");
    }
  }

  static Worker startWorker(
      WorkerOptions options, List<LoadedProcessor> processors, CompletableFuture<Void> warmUp)
      throws IOException {
    Worker worker = Worker.start(options, processors, warmUp, WorkerMain::haltProcess);
    Log.logInfo(
        "Started "
            + worker.getId()
            + " with the processors "
            + processors.stream().map(loaded -> loaded.definition().getId()).toList());
    return worker;
  }

  /** An event that has called System.exit never ends, so a drain would wait for it in vain. */
  private static void drainOnSignal(Worker worker) {
    boolean exitCalled =
        Stream.concat(
                Thread.getAllStackTraces().values().stream(),
                worker.listProcessorThreads().map(Thread::getStackTrace))
            .flatMap(Stream::of)
            .filter(frame -> frame.getClassName().equals(Runtime.class.getName()))
            .anyMatch(frame -> frame.getMethodName().equals("exit"));
    if (exitCalled) {
      Log.logWarning("Exiting without a drain, because a processor called System.exit");
    } else {
      worker.close();
    }
    Log.flushEntries();
  }

  /** A worker has no durable state, so it needs no clean-up. */
  private static void haltProcess(String reason) {
    try {
      Log.flushWithExitReason(reason);
    } finally {
      Runtime.getRuntime().halt(FAILURE_EXIT_CODE);
    }
  }
}
