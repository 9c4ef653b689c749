package dev.surety.raft.replica;

import dev.surety.raft.ReplicatedLog;

/** Lets tests in other packages see the tokens that a replica holds. */
public final class HeldTokens {
  private HeldTokens() {}

  public static int countTokens(ReplicatedLog log) {
    return ((Replica) log).getStorage().getStateOrDefault().getHeldTokensCount();
  }
}
