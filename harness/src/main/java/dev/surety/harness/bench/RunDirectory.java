package dev.surety.harness.bench;

import dev.surety.harness.cluster.Directories;
import dev.surety.harness.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** The temporary directory of one run. A failed run keeps its logs; an interrupted one, nothing. */
public final class RunDirectory implements AutoCloseable {
  private final Path path;
  private final boolean keepData;
  private final Progress progress;
  private @Nullable Runnable closeAction;
  private boolean keepLogs = true;
  private boolean closed;

  public RunDirectory(Path parentDirectory, boolean keepData, Progress progress) {
    this.keepData = keepData;
    this.progress = progress;
    path = Directories.createUnique(parentDirectory, "surety-");
    Runtime.getRuntime().addShutdownHook(new Thread(this::closeOnShutdown, "directory-shutdown"));
  }

  public Path getPath() {
    return path;
  }

  /** Makes {@link #close} stop the cluster before it deletes the cluster's files. */
  public synchronized void setCluster(LocalCluster runningCluster) {
    setCloseAction(runningCluster::close);
  }

  /** The same for processes that {@code stopProcesses} ends. */
  synchronized void setCloseAction(Runnable stopProcesses) {
    closeAction = stopProcesses;
  }

  /** Marks the run as successful. */
  public synchronized void discardLogs() {
    keepLogs = false;
  }

  @Override
  public synchronized void close() {
    if (closed) {
      return;
    }
    closed = true;
    if (closeAction != null) {
      closeAction.run();
    }
    if (keepData) {
      progress.printLine("The data and the logs are in %s", path);
    } else if (keepLogs && closeAction != null && Files.isDirectory(path.resolve("logs"))) {
      deleteAllButLogs();
    } else {
      Directories.deleteRecursively(path);
    }
  }

  private synchronized void closeOnShutdown() {
    discardLogs();
    close();
  }

  private void deleteAllButLogs() {
    try (var entries = Files.list(path)) {
      entries.filter(entry -> !entry.endsWith("logs")).forEach(Directories::deleteRecursively);
      progress.printLine("The logs are in %s", path.resolve("logs"));
    } catch (IOException e) {
      progress.printLine("Cannot clean up %s: %s", path, e);
    }
  }
}
