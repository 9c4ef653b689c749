package dev.surety.raft.jraft;

import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.option.SnapshotCopierOptions;
import com.alipay.sofa.jraft.storage.SnapshotStorage;
import com.alipay.sofa.jraft.storage.SnapshotThrottle;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotCopier;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import com.google.protobuf.Message;
import dev.surety.raft.proto.SnapshotManifest;
import dev.surety.raft.snapshot.SnapshotDownload;
import dev.surety.raft.snapshot.SnapshotStore;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets JRaft load, offer and install the snapshots of a {@link SnapshotStore}. JRaft never writes
 * one: that would truncate the log, which the node keeps for lagging followers.
 */
public final class SnapshotStorageAdapter implements SnapshotStorage {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotStorageAdapter.class);

  private final SnapshotStore store;
  private final String nodeId;
  private final BiFunction<String, Long, SnapshotDownload> downloadFactory;
  private final Executor blockingExecutor;
  private final FailureHandler failures;

  /** {@code downloadFactory} takes the id of the sending node and the snapshot's index. */
  public SnapshotStorageAdapter(
      SnapshotStore store,
      String nodeId,
      BiFunction<String, Long, SnapshotDownload> downloadFactory,
      Executor blockingExecutor,
      FailureHandler failures) {
    this.store = store;
    this.nodeId = nodeId;
    this.downloadFactory = downloadFactory;
    this.blockingExecutor = blockingExecutor;
    this.failures = failures;
  }

  @Override
  public @Nullable SnapshotReader open() {
    SnapshotManifest manifest = store.acquireNewest();
    return manifest == null ? null : new Reader(manifest);
  }

  @Override
  public SnapshotCopier startToCopyFrom(String uri, SnapshotCopierOptions options) {
    int separator = uri.indexOf('/');
    var copier =
        new Copier(
            downloadFactory.apply(
                uri.substring(0, separator), Long.parseLong(uri.substring(separator + 1))),
            uri);
    copier.start();
    return copier;
  }

  @Override
  public SnapshotWriter create() {
    throw new UnsupportedOperationException("snapshots are written by SnapshotStore");
  }

  @Override
  public SnapshotReader copyFrom(String uri, SnapshotCopierOptions options) {
    throw new UnsupportedOperationException("JRaft uses startToCopyFrom");
  }

  @Override
  public boolean init(Void options) {
    return true;
  }

  @Override
  public void shutdown() {}

  @Override
  public boolean setFilterBeforeCopyRemote() {
    return false;
  }

  @Override
  public void setSnapshotThrottle(SnapshotThrottle throttle) {}

  private final class Reader extends SnapshotReader {
    private final SnapshotManifest manifest;
    private final long index;
    private final AtomicBoolean isClosed = new AtomicBoolean();

    Reader(SnapshotManifest manifest) {
      this.manifest = manifest;
      index = manifest.getPosition().getIndex();
    }

    @Override
    public SnapshotMeta load() {
      return JRaftTypes.toSnapshotMeta(manifest.getPosition(), manifest.getVoters());
    }

    @Override
    public String generateURIForCopy() {
      return nodeId + "/" + index;
    }

    @Override
    public String getPath() {
      return store.getFilesDirectory(index).toString();
    }

    @Override
    public Set<String> listFiles() {
      throw new UnsupportedOperationException("the listener lists the directory");
    }

    @Override
    public Message getFileMeta(String fileName) {
      throw new UnsupportedOperationException("checksums are in the manifest");
    }

    @Override
    public boolean init(Void options) {
      return true;
    }

    @Override
    public void shutdown() {
      close();
    }

    @Override
    public void close() {
      if (!isClosed.getAndSet(true)) {
        store.releaseSnapshot(index);
      }
    }
  }

  private final class Copier extends SnapshotCopier {
    private final SnapshotDownload download;
    private final String uri;
    private final CompletableFuture<@Nullable SnapshotReader> reader = new CompletableFuture<>();

    Copier(SnapshotDownload download, String uri) {
      this.download = download;
      this.uri = uri;
    }

    @Override
    public void start() {
      blockingExecutor.execute(
          () -> {
            setError(RaftError.ECANCELED, "snapshot %s was not copied", uri);
            failures.tryRun(
                () -> {
                  try {
                    download.runDownload();
                    reset();
                  } catch (RuntimeException e) {
                    LOG.warn("Cannot copy snapshot {}: {}", uri, e.getMessage());
                  }
                });
            reader.complete(isOk() ? open() : null);
          });
    }

    @Override
    public void cancel() {
      download.cancelDownload();
    }

    @Override
    public void join() {
      reader.join();
    }

    @Override
    public @Nullable SnapshotReader getReader() {
      return reader.join();
    }

    @Override
    public void close() {
      cancel();
    }
  }
}
