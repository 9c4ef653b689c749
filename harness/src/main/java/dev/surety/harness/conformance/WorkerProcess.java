package dev.surety.harness.conformance;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.surety.harness.cluster.ClusterException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** One start of the command under test. It ends at {@link #close}, or with this JVM. */
final class WorkerProcess implements AutoCloseable {
  private static final int LOG_TAIL_LINE_COUNT = 10;

  private final Process process;
  private final Path logFile;
  private final Thread shutdownHook = new Thread(this::killProcesses, "worker-shutdown");

  /** A wrapper that exits on SIGTERM leaves its children without a parent. */
  private final Set<ProcessHandle> descendants = new HashSet<>();

  WorkerProcess(List<String> command, Map<String, String> environment, Path logFile) {
    this.logFile = logFile;
    var builder = new ProcessBuilder(command).redirectErrorStream(true);
    builder.redirectOutput(logFile.toFile()).environment().putAll(environment);
    builder.environment().putIfAbsent("JAVA_HOME", System.getProperty("java.home"));
    try {
      process = builder.start();
    } catch (IOException e) {
      throw new ClusterException("Cannot start COMMAND: " + e.getMessage(), e);
    }
    Runtime.getRuntime().addShutdownHook(shutdownHook);
  }

  boolean isAlive() {
    return process.isAlive();
  }

  int getExitStatus() {
    return process.exitValue();
  }

  /** Sends SIGTERM to the command's own process. */
  void sendTerminate() {
    recordDescendants();
    process.toHandle().destroy();
  }

  String describeLog() {
    try {
      List<String> lines = new String(Files.readAllBytes(logFile), UTF_8).lines().toList();
      List<String> tail =
          lines.subList(Math.max(0, lines.size() - LOG_TAIL_LINE_COUNT), lines.size());
      return tail.isEmpty()
          ? "It printed nothing"
          : "The end of " + logFile + ":\n" + String.join("\n", tail).indent(2).stripTrailing();
    } catch (IOException e) {
      return "Cannot read " + logFile + ": " + e;
    }
  }

  synchronized void recordDescendants() {
    process.descendants().forEach(descendants::add);
  }

  @Override
  public void close() {
    killProcesses();
    process.onExit().join();
    try {
      Runtime.getRuntime().removeShutdownHook(shutdownHook);
    } catch (IllegalStateException _) {
      // This JVM is shutting down.
    }
  }

  private synchronized void killProcesses() {
    recordDescendants();
    process.destroyForcibly();
    descendants.forEach(ProcessHandle::destroyForcibly);
  }
}
