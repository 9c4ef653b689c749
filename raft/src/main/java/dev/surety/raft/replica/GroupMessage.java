package dev.surety.raft.replica;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.surety.raft.consensus.LogEntry;
import dev.surety.raft.consensus.RaftMessage;
import dev.surety.raft.consensus.RaftMessage.Append;
import dev.surety.raft.consensus.RaftMessage.AppendAccepted;
import dev.surety.raft.consensus.RaftMessage.AppendRejected;
import dev.surety.raft.consensus.RaftMessage.Heartbeat;
import dev.surety.raft.consensus.RaftMessage.HeartbeatResponse;
import dev.surety.raft.consensus.RaftMessage.ReadRequest;
import dev.surety.raft.consensus.RaftMessage.ReadResponse;
import dev.surety.raft.consensus.RaftMessage.SnapshotOffer;
import dev.surety.raft.consensus.RaftMessage.TermNotice;
import dev.surety.raft.consensus.RaftMessage.TimeoutNow;
import dev.surety.raft.consensus.RaftMessage.VoteGranted;
import dev.surety.raft.consensus.RaftMessage.VoteRequest;
import dev.surety.raft.net.Lane;
import dev.surety.raft.net.OutboundMessage;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * A Raft message on the wire: the group id with a 1-byte length, the term, a type byte, and the
 * other fields in their declared order, as 8-byte integers.
 */
record GroupMessage(String groupId, RaftMessage message) implements OutboundMessage {
  private static final int MAX_FIELD_BYTES = 64;

  Lane getLane() {
    return message instanceof Append ? Lane.BULK : Lane.CONTROL;
  }

  @Override
  public int getMaxSize() {
    int size = groupId.length() + MAX_FIELD_BYTES;
    if (message instanceof Append append) {
      for (LogEntry entry : append.entries()) {
        size += entry.getSize();
      }
    }
    return size;
  }

  @Override
  public void encodeTo(ByteBuf output) {
    output.writeByte(groupId.length()).writeCharSequence(groupId, US_ASCII);
    output.writeLong(message.term());
    switch (message) {
      case VoteRequest(_, boolean isPreVote, long lastTerm, long lastIndex) ->
          writeFields(output, isPreVote ? 'p' : 'v', lastTerm, lastIndex);
      case VoteGranted(_, boolean isPreVote) -> writeFields(output, isPreVote ? 'P' : 'V');
      case TermNotice _ -> writeFields(output, 'N');
      case TimeoutNow _ -> writeFields(output, 't');
      case Append(_, long session, long term, long index, long commitIndex, var entries) -> {
        writeFields(output, 'a', session, term, index, commitIndex, entries.size());
        for (LogEntry entry : entries) {
          output.writeLong(entry.term()).writeBoolean(entry.hasVoters());
          output.writeInt(entry.payload().remaining()).writeBytes(entry.payload().duplicate());
        }
      }
      case AppendAccepted(_, long session, long lastIndex) ->
          writeFields(output, 'A', session, lastIndex);
      case AppendRejected(_, long session, long hintTerm, long hintIndex) ->
          writeFields(output, 'X', session, hintTerm, hintIndex);
      case Heartbeat(_, long session, long round, long commitTerm, long commitIndex) ->
          writeFields(output, 'h', session, round, commitTerm, commitIndex);
      case HeartbeatResponse(_, long round) -> writeFields(output, 'H', round);
      case SnapshotOffer(_, long session, long snapshotTerm, long snapshotIndex) ->
          writeFields(output, 's', session, snapshotTerm, snapshotIndex);
      case ReadRequest(_, long readId) -> writeFields(output, 'r', readId);
      case ReadResponse(_, long readId, long readIndex) ->
          writeFields(output, 'R', readId, readIndex);
    }
  }

  private static void writeFields(ByteBuf output, char type, long... fields) {
    output.writeByte(type);
    for (long field : fields) {
      output.writeLong(field);
    }
  }

  /** The result does not share {@code input}. */
  static GroupMessage decodeFrom(ByteBuf input) {
    String groupId = input.readString(input.readByte(), US_ASCII);
    long term = input.readLong();
    char type = (char) input.readByte();
    RaftMessage message =
        switch (type) {
          case 'p', 'v' -> new VoteRequest(term, type == 'p', input.readLong(), input.readLong());
          case 'P', 'V' -> new VoteGranted(term, type == 'P');
          case 'N' -> new TermNotice(term);
          case 't' -> new TimeoutNow(term);
          case 'a' -> decodeAppend(term, input);
          case 'A' -> new AppendAccepted(term, input.readLong(), input.readLong());
          case 'X' ->
              new AppendRejected(term, input.readLong(), input.readLong(), input.readLong());
          case 'h' ->
              new Heartbeat(
                  term, input.readLong(), input.readLong(), input.readLong(), input.readLong());
          case 'H' -> new HeartbeatResponse(term, input.readLong());
          case 's' -> new SnapshotOffer(term, input.readLong(), input.readLong(), input.readLong());
          case 'r' -> new ReadRequest(term, input.readLong());
          case 'R' -> new ReadResponse(term, input.readLong(), input.readLong());
          default -> throw new IllegalArgumentException("unknown Raft message type " + (int) type);
        };
    return new GroupMessage(groupId, message);
  }

  private static Append decodeAppend(long term, ByteBuf input) {
    long session = input.readLong();
    long previousTerm = input.readLong();
    long previousIndex = input.readLong();
    long commitIndex = input.readLong();
    long lastIndex = previousIndex + input.readLong();
    List<LogEntry> entries = new ArrayList<>();
    for (long index = previousIndex + 1; index <= lastIndex; index++) {
      long entryTerm = input.readLong();
      boolean hasVoters = input.readBoolean();
      byte[] payload = ByteBufUtil.getBytes(input.readSlice(input.readInt()));
      entries.add(new LogEntry(entryTerm, index, hasVoters, ByteBuffer.wrap(payload)));
    }
    return new Append(term, session, previousTerm, previousIndex, commitIndex, entries);
  }
}
