package dev.surety.core.replay;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.surety.core.apply.StateMachine;
import dev.surety.core.metadata.MetadataRules;
import dev.surety.core.replay.PinnedLog.Digests;
import dev.surety.core.state.CommandResult;
import dev.surety.core.state.StateObserver;
import dev.surety.core.store.BaseStore;
import dev.surety.core.store.ChangeSet;
import dev.surety.core.store.MemoryStore;
import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.CommandBatch;
import dev.surety.protocol.MetadataCommand;
import dev.surety.protocol.MetadataResponse;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.List;

/** Applies the entries of one log, and computes their digests. */
final class LogReplayer {
  private final DigestingStore store = new DigestingStore();
  private StateMachine machine = new StateMachine(store, /* hashSeed= */ 1);

  static Digests applyMetadataCommand(PinnedLog.Entry entry) throws IOException {
    MetadataResponse response =
        MetadataRules.applyCommand(
            ClusterMetadata.parseFrom(entry.metadata()), MetadataCommand.parseFrom(entry.data()));
    return new Digests(
        computeHash(new byte[0], response.getMetadata().toByteArray()),
        response.hasError() ? response.getError().getCodeValue() : -1);
  }

  /** Returns the digest of the results. */
  int applyBatch(PinnedLog.Entry entry) throws IOException {
    var text = new StringBuilder();
    CommandBatch batch = CommandBatch.parseFrom(entry.data());
    for (CommandResult result : machine.applyBatch(entry.index(), batch, StateObserver.NONE)) {
      if (result instanceof CommandResult.Applied applied) {
        text.append("applied ").append(applied.offsets());
      } else if (result instanceof CommandResult.AttemptStarted started) {
        text.append("started ").append(started.offset() + " " + started.attemptNumber());
      } else {
        text.append("rejected ").append(((CommandResult.Rejected) result).code().getNumber());
      }
      text.append('\n');
    }
    return (int) computeHash(new byte[0], text.toString().getBytes(UTF_8));
  }

  /** Returns the digest of all keys and values. */
  long flushChanges() {
    machine.flushChanges();
    return store.digest;
  }

  /** Discards everything that is not in the store. */
  void restartMachine() {
    machine = new StateMachine(store, /* hashSeed= */ 2);
  }

  private static long computeHash(byte[] key, byte[] value) {
    try {
      var digest = MessageDigest.getInstance("SHA-256");
      digest.update(ByteBuffer.allocate(Integer.BYTES).putInt(key.length).array());
      digest.update(key);
      return ByteBuffer.wrap(digest.digest(value)).getLong();
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Keeps the sum of its entries' hashes, which is independent of the order of writes. */
  private static final class DigestingStore implements BaseStore {
    private final MemoryStore contents = new MemoryStore();
    private long digest;

    @Override
    public byte[] get(byte[] key) {
      return contents.get(key);
    }

    @Override
    public List<Entry> scan(byte[] from, byte[] to, int limit, long maxBytes) {
      return contents.scan(from, to, limit, maxBytes);
    }

    @Override
    public void write(ChangeSet changes) {
      changes.visitChanges(
          (key, value) -> {
            byte[] oldValue = contents.get(key);
            digest -= oldValue == null ? 0 : computeHash(key, oldValue);
            digest += value == null ? 0 : computeHash(key, value);
          });
      contents.write(changes);
    }

    @Override
    public void awaitWrites() {}
  }
}
