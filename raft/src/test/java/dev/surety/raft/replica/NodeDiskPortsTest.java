package dev.surety.raft.replica;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.surety.raft.RaftNodeOptions;
import dev.surety.raft.RestoreRecord;
import dev.surety.raft.net.PeerTransport;
import dev.surety.raft.proto.DiskReportRequest;
import dev.surety.raft.snapshot.Throttle;
import dev.surety.raft.wal.LogStore;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeDiskPortsTest {
  @Test
  void exceptionOfAReportCallbackReachesTheReplicaThread(@TempDir Path directory) throws Exception {
    RaftNodeOptions options = RaftNodeOptions.of("a", directory, null, Map.of(), "secret");
    var tasks = new LinkedBlockingQueue<Runnable>();
    var failure = new IllegalStateException("the run is superseded");
    try (var store = new LogStore(directory, 1 << 10);
        var network = new PeerTransport(options, Runnable::run, (_, _) -> {})) {
      var context =
          new ReplicaContext(
              options,
              0,
              () -> "",
              () -> RestoreRecord.NONE,
              _ -> false,
              network,
              Runnable::run,
              new Throttle(1),
              new ReceiveBudget(1));
      ReplicaStorage storage =
          ReplicaStorage.open(store, "g", directory.resolve("snapshots"), _ -> false);
      var writes = new BufferedLog(storage.log(), (_, _) -> {}, _ -> {});

      new NodeDiskPorts(context, storage, writes, tasks::add, null)
          .requestReport(
              "b",
              DiskReportRequest.newBuilder(),
              _ -> {
                throw failure;
              });

      assertThatThrownBy(tasks.take()::run).isSameAs(failure);
    }
  }
}
