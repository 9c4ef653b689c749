package dev.surety.raft.trust;

import dev.surety.raft.consensus.Quorums;
import dev.surety.raft.proto.DiskReport;
import dev.surety.raft.proto.DiskReportRequest;
import dev.surety.raft.proto.ReplicaRun;
import dev.surety.raft.proto.ReplicaState;
import dev.surety.raft.proto.TokenHistory;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Admits at most one connection of each peer that runs a release without run ids.
 *
 * <p>Such a process names its disk in its reports, and its token in its requests. A run that this
 * replica has missed has proved its disk current, so it has the disk of the newest known run, or a
 * copy of it, and a new token. A process that has passed its check and lacks either was replaced. A
 * block-level image has the same disk id, so each run with a run id adds that to its disk's ids.
 */
final class LegacyFence {
  private static final int MAX_TOKEN_COUNT = 32;

  /** Covers a crash loop before a rollback, which a peer that is down misses. */
  private static final int MAX_RUN_ID_COUNT = 128;

  /** The last report and the last request of one connection. */
  private static final class Connection {
    final long id;
    @Nullable DiskReport report;
    @Nullable DiskReportRequest request;

    Connection(long id) {
      this.id = id;
    }
  }

  private final String nodeId;
  private final Map<String, TokenHistory> histories = new HashMap<>();
  private final Map<String, Connection> connections = new HashMap<>();

  /** By node id. Also read by {@link #isAdmitted} on other threads. */
  private final Map<String, Long> admittedConnectionIds = new ConcurrentHashMap<>();

  LegacyFence(String nodeId, @Nullable ReplicaState state) {
    this.nodeId = nodeId;
    if (state != null) {
      histories.putAll(state.getTokenHistoriesMap());
      if (hasLegacyReleaseRun(state)) {
        state
            .getHeldTokensMap()
            .forEach(
                (peerId, held) -> {
                  recordToken(peerId, held.getReplacedToken());
                  recordToken(peerId, held.getToken());
                });
      }
    }
  }

  /** Returns whether a release without run ids has run the replica since {@link #writeTo}. */
  static boolean hasLegacyReleaseRun(ReplicaState state) {
    return state.getToken() != state.getFencedToken();
  }

  ReplicaState.Builder writeTo(ReplicaState.Builder state) {
    return state.putAllTokenHistories(histories).setFencedToken(state.getToken());
  }

  /**
   * Adds {@code runId} to the disk ids that a release without run ids reports. Run ids come first,
   * so that they are dropped before any disk id. An empty list has to show that no check has
   * passed.
   */
  static ReplicaState.Builder recordOwnRun(ReplicaState.Builder state, long runId) {
    List<Long> runIds = new ArrayList<>(state.getOwnRunIdsList());
    List<Long> diskIds = new ArrayList<>(state.getCheckedDiskIdsList());
    diskIds.removeAll(runIds);
    if (diskIds.isEmpty()) {
      return state;
    }
    appendBounded(runIds, runId, MAX_RUN_ID_COUNT);
    diskIds.addAll(0, runIds);
    return state
        .clearOwnRunIds()
        .addAllOwnRunIds(runIds)
        .clearCheckedDiskIds()
        .addAllCheckedDiskIds(diskIds);
  }

  private static void appendBounded(List<Long> ids, long id, int maxCount) {
    ids.remove(Long.valueOf(id));
    ids.add(id);
    if (ids.size() > maxCount) {
      ids.removeFirst();
    }
  }

  /** Thread-safe. */
  boolean isAdmitted(String peerId, long connectionId) {
    Long admittedId = admittedConnectionIds.get(peerId);
    return admittedId != null && admittedId == connectionId;
  }

  boolean hasReport(String peerId, long connectionId) {
    Connection connection = connections.get(peerId);
    return connection != null && connection.id == connectionId && connection.report != null;
  }

  void forgetConnection(String peerId) {
    connections.remove(peerId);
    admittedConnectionIds.remove(peerId);
  }

  /** Makes {@code token} the newest of {@code peerId}. Returns false if it already is. */
  boolean recordToken(String peerId, long token) {
    List<Long> tokens = new ArrayList<>(listTokens(peerId));
    if (token == 0 || (!tokens.isEmpty() && tokens.getLast() == token)) {
      return false;
    }
    appendBounded(tokens, token, MAX_TOKEN_COUNT);
    histories.put(peerId, TokenHistory.newBuilder().addAllTokens(tokens).build());
    return true;
  }

  /** If {@code request} admits a new run, returns what to store in place of {@code newest}. */
  @Nullable ReplicaRun addRequest(String peerId, ReplicaRun newest, DiskReportRequest request) {
    Connection connection = selectConnection(peerId, request.getKnownRuns().getConnectionId());
    connection.request = request;
    return decideAdmission(peerId, newest, connection);
  }

  /** If {@code report} admits a new run, returns what to store in place of {@code newest}. */
  @Nullable ReplicaRun addReport(String peerId, ReplicaRun newest, DiskReport report) {
    Connection connection = selectConnection(peerId, report.getKnownRuns().getConnectionId());
    connection.report = report;
    return decideAdmission(peerId, newest, connection);
  }

  private Connection selectConnection(String peerId, long id) {
    return connections.compute(
        peerId, (_, known) -> known != null && known.id == id ? known : new Connection(id));
  }

  private @Nullable ReplicaRun decideAdmission(
      String peerId, ReplicaRun newest, Connection connection) {
    DiskReport report = connection.report;
    DiskReportRequest request = connection.request;
    if (report == null) {
      return null;
    }
    boolean hasNewestDisk =
        newest.getDiskId() == 0
            || (hasId(report, newest.getDiskId()) && !predatesImage(newest, report, request));
    if (request == null) {
      // A process that has passed its check sends its token only to voters.
      if (hasNewestDisk && !Quorums.listMembers(report.getVoters()).contains(nodeId)) {
        admittedConnectionIds.put(peerId, connection.id);
      }
      return null;
    }
    List<Long> tokens = listTokens(peerId);
    boolean hasNewestToken =
        !tokens.contains(request.getToken()) || tokens.getLast() == request.getToken();
    // A new disk needs a check, and so does a replica that was emptied and repeats its first token.
    if (request.getHasPassed()
        ? !hasNewestDisk || !hasNewestToken
        : !hasNewestDisk && !hasNewestToken) {
      admittedConnectionIds.remove(peerId, connection.id);
      return null;
    }
    admittedConnectionIds.put(peerId, connection.id);
    connection.request = request.toBuilder().setHasPassed(true).build();
    boolean isNewToken = recordToken(peerId, request.getToken());
    if (request.getHasPassed()
        || (newest.getRunId() == 0 && newest.getDiskId() == report.getDiskId())) {
      return isNewToken ? newest : null;
    }
    return ReplicaRun.newBuilder()
        .setGeneration(newest.getGeneration() + 1)
        .setDiskId(report.getDiskId())
        .build();
  }

  /** Returns whether {@code newest} may have run on an image of the disk in {@code report}. */
  private static boolean predatesImage(
      ReplicaRun newest, DiskReport report, @Nullable DiskReportRequest request) {
    if (newest.getRunId() == 0 || hasId(report, newest.getRunId())) {
      return false;
    }
    // A replica stores no run id before its first check has passed, and loses them with its state.
    return request == null
        || (request.getToken() != newest.getToken()
            && (request.getHasPassed() || report.getLastLog().getIndex() > 0));
  }

  private static boolean hasId(DiskReport report, long id) {
    return report.getDiskId() == id || report.getEarlierDiskIdsList().contains(id);
  }

  private List<Long> listTokens(String peerId) {
    return histories.getOrDefault(peerId, TokenHistory.getDefaultInstance()).getTokensList();
  }
}
