package dev.surety.harness.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A child process that can be killed, paused and started again. Thread-safe. */
public final class ManagedProcess {
  private static final int LOG_TAIL_LINE_COUNT = 15;

  private final String name;
  private final ProcessSpec spec;
  private final Path logFile;
  private @Nullable Process process;
  private boolean stopRequested;
  private boolean closed;
  private long logStartBytes;
  private Duration previousCpuTime = Duration.ZERO;
  private Duration currentCpuTime = Duration.ZERO;

  /** The output of every start is appended to {@code logFile}. */
  public ManagedProcess(String name, ProcessSpec spec, Path logFile) {
    this.name = name;
    this.spec = spec;
    this.logFile = logFile;
  }

  public String getName() {
    return name;
  }

  public ProcessSpec getSpec() {
    return spec;
  }

  public Path getLogFile() {
    return logFile;
  }

  /** Starts the process and returns without waiting for it to be ready. */
  public synchronized void start() {
    if (closed || isAlive()) {
      throw new ClusterException(name + (closed ? " is closed" : " is already running"));
    }
    List<String> command = spec.buildCommand();
    var builder = new ProcessBuilder(command).redirectErrorStream(true);
    builder.redirectOutput(Redirect.appendTo(logFile.toFile()));
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
    logStartBytes = logFile.toFile().length();
    try {
      process = builder.start();
    } catch (IOException e) {
      throw new ClusterException("Cannot start " + name + ": " + e.getMessage(), e);
    }
    stopRequested = false;
    previousCpuTime = previousCpuTime.plus(currentCpuTime);
    currentCpuTime = Duration.ZERO;
  }

  public synchronized boolean isAlive() {
    return process != null && process.isAlive();
  }

  /** Returns true if the process has ended although nobody asked it to through this object. */
  public synchronized boolean hasCrashed() {
    return process != null && !process.isAlive() && !stopRequested;
  }

  public long getPid() {
    return getProcess().pid();
  }

  /** Sends SIGKILL and does not wait. */
  public synchronized void sendKill() {
    if (prepareStop()) {
      getProcess().destroyForcibly();
    }
  }

  /** Sends SIGTERM and does not wait. */
  public synchronized void sendTerminate() {
    if (prepareStop()) {
      getProcess().destroy();
    }
  }

  /** Sends SIGKILL and waits until the process is gone. */
  public void kill() {
    killAll(List.of(this));
  }

  /** Sends SIGKILL to every process at once, then waits until all are gone. */
  public static void killAll(List<? extends ManagedProcess> processes) {
    processes.forEach(ManagedProcess::sendKill);
    for (ManagedProcess process : processes) {
      if (!process.waitForExit(Duration.ofMinutes(1))) {
        throw new ClusterException(process.name + " is still running 60 s after SIGKILL");
      }
    }
  }

  /** Sends SIGTERM, then SIGKILL after the timeout. Returns false if SIGKILL was needed. */
  public boolean terminate(Duration timeout) {
    sendTerminate();
    boolean exited = waitForExit(timeout);
    kill();
    return exited;
  }

  /** Kills the process if it is running, and starts it again. */
  public void restart() {
    kill();
    start();
  }

  /** Sends SIGSTOP and, on Linux, waits until it has taken effect. */
  public void pause() {
    sendSignal("STOP");
    if (!Waits.waitUntil(Duration.ofMinutes(1), () -> !isAlive() || !isStopPending())) {
      throw new ClusterException(name + " is still running 60 s after SIGSTOP");
    }
  }

  /** The other threads keep running until one thread has been scheduled and taken the signal. */
  private boolean isStopPending() {
    try {
      String stat = Files.readString(Path.of("/proc/" + getPid() + "/stat"));
      return "RSD".indexOf(stat.charAt(stat.lastIndexOf(')') + 2)) >= 0;
    } catch (IOException e) {
      return false; // The process has ended, or this is not Linux.
    }
  }

  /** Sends SIGCONT. */
  public void resume() {
    sendSignal("CONT");
  }

  /** Returns false if the process is still running after the timeout. */
  public boolean waitForExit(Duration timeout) {
    try {
      return !isAlive() || getProcess().waitFor(timeout.toNanos(), TimeUnit.NANOSECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new ClusterException("Interrupted while waiting for " + name + " to exit", e);
    }
  }

  /** Returns the user and system CPU time of every start so far. */
  public synchronized Duration getCpuTime() {
    if (isAlive()) {
      getProcess().info().totalCpuDuration().ifPresent(time -> currentCpuTime = time);
    }
    return previousCpuTime.plus(currentCpuTime);
  }

  /** Returns the resident set size. The process must be running. */
  public long getRssBytes() {
    return 1024 * Long.parseLong(Commands.run("ps", "-o", "rss=", "-p", "" + getPid()).strip());
  }

  /** Returns the exit status and the end of the log. The process must have ended. */
  public synchronized String describeExit() {
    return "%s exited with status %d. Its log is %s"
        .formatted(name, getProcess().exitValue(), describeLog());
  }

  /** Returns the path and the end of the log. */
  public String describeLog() {
    List<String> lines = readLogTail().lines().toList();
    int firstIndex = Math.max(0, lines.size() - LOG_TAIL_LINE_COUNT);
    return logFile + "\n" + String.join("\n", lines.subList(firstIndex, lines.size())).indent(2);
  }

  /** Returns the last 64 KiB of the log since the last start, or why it is unreadable. */
  public synchronized String readLogTail() {
    try (var input = Files.newInputStream(logFile)) {
      input.skipNBytes(Math.max(logStartBytes, Files.size(logFile) - 65_536));
      return new String(input.readAllBytes(), UTF_8);
    } catch (IOException e) {
      return "unreadable: " + e.getMessage();
    }
  }

  /** Refuses every later start, so that no child outlives a shutdown that races with a restart. */
  public synchronized void forbidStart() {
    closed = true;
  }

  private boolean prepareStop() {
    if (!isAlive()) {
      return false;
    }
    getCpuTime();
    stopRequested = true;
    return true;
  }

  private synchronized void sendSignal(String signal) {
    if (isAlive()) {
      Commands.run("sh", "-c", "kill -s " + signal + " " + getPid());
    }
  }

  private synchronized Process getProcess() {
    if (process == null) {
      throw new ClusterException(name + " was never started");
    }
    return process;
  }
}
