package dev.surety.raft.replica;

import dev.surety.raft.ReplicatedLog;
import dev.surety.raft.consensus.Timeouts;
import java.time.Duration;

/** Gives tests in other packages access to a replica's parts. */
public final class ReplicaProbes {
  private ReplicaProbes() {}

  public static int countHeldTokens(ReplicatedLog log) {
    var state = ((Replica) log).getStorage().log().getState();
    return state == null ? 0 : state.getHeldTokensCount();
  }

  public static void setElectionTimeout(ReplicatedLog log, Duration timeout) {
    ((Replica) log)
        .submitInput(core -> core.setTimeouts(Timeouts.of(timeout), ReplicaLoop.getNowNs()));
    ((Replica) log).awaitPendingWork();
  }

  /** Returns once the replica has seen its writes so far become durable. */
  public static void awaitWrites(ReplicatedLog log) {
    var replica = (Replica) log;
    replica.awaitPendingWork();
    replica.getStorage().log().awaitWrites();
    replica.awaitPendingWork();
  }
}
