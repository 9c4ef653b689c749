import module java.base;

import io.microraft.RaftEndpoint;
import io.microraft.model.RaftModelFactory;
import io.microraft.model.log.*;
import io.microraft.model.message.*;
import io.netty.buffer.ByteBuf;

/** A fixed-width binary encoding of MicroRaft's messages. */
final class MicroRaftCodec {
  private static final RaftModelFactory MODELS = MicroRaftReplica.MODELS;

  static void writeMessage(ByteBuf output, RaftMessage message) {
    output.writeInt(message.getTerm());
    switch (message) {
      case AppendEntriesRequest body -> {
        output.writeByte(0);
        output.writeInt(body.getPreviousLogTerm());
        output.writeLong(body.getPreviousLogIndex());
        output.writeLong(body.getCommitIndex());
        writeEntries(output, body.getLogEntries());
        output.writeLong(body.getQuerySequenceNumber());
        output.writeLong(body.getFlowControlSequenceNumber());
      }
      case AppendEntriesSuccessResponse body -> {
        output.writeByte(1);
        output.writeLong(body.getLastLogIndex());
        output.writeLong(body.getQuerySequenceNumber());
        output.writeLong(body.getFlowControlSequenceNumber());
      }
      case AppendEntriesFailureResponse body -> {
        output.writeByte(2);
        output.writeLong(body.getExpectedNextIndex());
        output.writeLong(body.getQuerySequenceNumber());
        output.writeLong(body.getFlowControlSequenceNumber());
      }
      case InstallSnapshotRequest body -> {
        output.writeByte(3);
        output.writeBoolean(body.isSenderLeader());
        output.writeInt(body.getSnapshotTerm());
        output.writeLong(body.getSnapshotIndex());
        output.writeInt(body.getTotalSnapshotChunkCount());
        writeChunk(output, body.getSnapshotChunk());
        writeEndpoints(output, body.getSnapshottedMembers());
        writeMembers(output, body.getGroupMembersView());
        output.writeLong(body.getQuerySequenceNumber());
        output.writeLong(body.getFlowControlSequenceNumber());
      }
      case InstallSnapshotResponse body -> {
        output.writeByte(4);
        output.writeLong(body.getSnapshotIndex());
        output.writeInt(body.getRequestedSnapshotChunkIndex());
        output.writeLong(body.getQuerySequenceNumber());
        output.writeLong(body.getFlowControlSequenceNumber());
      }
      case PreVoteRequest body -> {
        output.writeByte(5);
        output.writeInt(body.getLastLogTerm());
        output.writeLong(body.getLastLogIndex());
      }
      case PreVoteResponse body -> {
        output.writeByte(6);
        output.writeBoolean(body.isGranted());
      }
      case VoteRequest body -> {
        output.writeByte(7);
        output.writeInt(body.getLastLogTerm());
        output.writeLong(body.getLastLogIndex());
        output.writeBoolean(body.isSticky());
      }
      case VoteResponse body -> {
        output.writeByte(8);
        output.writeBoolean(body.isGranted());
      }
      case TriggerLeaderElectionRequest body -> {
        output.writeByte(9);
        output.writeInt(body.getLastLogTerm());
        output.writeLong(body.getLastLogIndex());
      }
      default -> throw new IllegalArgumentException("unknown message " + message);
    }
  }

  static RaftMessage readMessage(ByteBuf input, String groupId, RaftEndpoint sender) {
    int term = input.readInt();
    int type = input.readByte();
    return switch (type) {
      case 0 ->
          MODELS.createAppendEntriesRequestBuilder()
              .setGroupId(groupId).setSender(sender).setTerm(term)
              .setPreviousLogTerm(input.readInt())
              .setPreviousLogIndex(input.readLong())
              .setCommitIndex(input.readLong())
              .setLogEntries(readEntries(input))
              .setQuerySequenceNumber(input.readLong())
              .setFlowControlSequenceNumber(input.readLong())
              .build();
      case 1 ->
          MODELS.createAppendEntriesSuccessResponseBuilder()
              .setGroupId(groupId).setSender(sender).setTerm(term)
              .setLastLogIndex(input.readLong())
              .setQuerySequenceNumber(input.readLong())
              .setFlowControlSequenceNumber(input.readLong())
              .build();
      case 2 ->
          MODELS.createAppendEntriesFailureResponseBuilder()
              .setGroupId(groupId).setSender(sender).setTerm(term)
              .setExpectedNextIndex(input.readLong())
              .setQuerySequenceNumber(input.readLong())
              .setFlowControlSequenceNumber(input.readLong())
              .build();
      case 3 ->
          MODELS.createInstallSnapshotRequestBuilder()
              .setGroupId(groupId).setSender(sender).setTerm(term)
              .setSenderLeader(input.readBoolean())
              .setSnapshotTerm(input.readInt())
              .setSnapshotIndex(input.readLong())
              .setTotalSnapshotChunkCount(input.readInt())
              .setSnapshotChunk(readChunk(input))
              .setSnapshottedMembers(readEndpoints(input))
              .setGroupMembersView(readMembers(input))
              .setQuerySequenceNumber(input.readLong())
              .setFlowControlSequenceNumber(input.readLong())
              .build();
      case 4 ->
          MODELS.createInstallSnapshotResponseBuilder()
              .setGroupId(groupId).setSender(sender).setTerm(term)
              .setSnapshotIndex(input.readLong())
              .setRequestedSnapshotChunkIndex(input.readInt())
              .setQuerySequenceNumber(input.readLong())
              .setFlowControlSequenceNumber(input.readLong())
              .build();
      case 5 ->
          MODELS.createPreVoteRequestBuilder()
              .setGroupId(groupId).setSender(sender).setTerm(term)
              .setLastLogTerm(input.readInt())
              .setLastLogIndex(input.readLong())
              .build();
      case 6 ->
          MODELS.createPreVoteResponseBuilder()
              .setGroupId(groupId).setSender(sender).setTerm(term)
              .setGranted(input.readBoolean())
              .build();
      case 7 ->
          MODELS.createVoteRequestBuilder()
              .setGroupId(groupId).setSender(sender).setTerm(term)
              .setLastLogTerm(input.readInt())
              .setLastLogIndex(input.readLong())
              .setSticky(input.readBoolean())
              .build();
      case 8 ->
          MODELS.createVoteResponseBuilder()
              .setGroupId(groupId).setSender(sender).setTerm(term)
              .setGranted(input.readBoolean())
              .build();
      case 9 ->
          MODELS.createTriggerLeaderElectionRequestBuilder()
              .setGroupId(groupId).setSender(sender).setTerm(term)
              .setLastLogTerm(input.readInt())
              .setLastLogIndex(input.readLong())
              .build();
      default -> throw new IllegalArgumentException("unknown message type " + type);
    };
  }

  private static void writeEntry(ByteBuf output, BaseLogEntry entry) {
    byte[] data = (byte[]) entry.getOperation();
    output.writeLong(entry.getIndex()).writeInt(entry.getTerm());
    output.writeInt(data.length).writeBytes(data);
  }

  private static byte[] readData(ByteBuf input) {
    byte[] data = new byte[input.readInt()];
    input.readBytes(data);
    return data;
  }

  private static void writeEntries(ByteBuf output, List<LogEntry> entries) {
    output.writeInt(entries.size());
    entries.forEach(entry -> writeEntry(output, entry));
  }

  private static List<LogEntry> readEntries(ByteBuf input) {
    List<LogEntry> entries = new ArrayList<>();
    for (int count = input.readInt(); count > 0; count--) {
      var entry = MODELS.createLogEntryBuilder().setIndex(input.readLong());
      entries.add(entry.setTerm(input.readInt()).setOperation(readData(input)).build());
    }
    return entries;
  }

  static void writeChunk(ByteBuf output, SnapshotChunk chunk) {
    output.writeBoolean(chunk != null);
    if (chunk != null) {
      writeEntry(output, chunk);
      writeMembers(output, chunk.getGroupMembersView());
    }
  }

  private static SnapshotChunk readChunk(ByteBuf input) {
    if (!input.readBoolean()) {
      return null;
    }
    return MODELS.createSnapshotChunkBuilder()
        .setIndex(input.readLong()).setTerm(input.readInt()).setOperation(readData(input))
        .setSnapshotChunkIndex(0).setSnapshotChunkCount(1)
        .setGroupMembersView(readMembers(input))
        .build();
  }

  private static void writeMembers(ByteBuf output, RaftGroupMembersView members) {
    output.writeLong(members.getLogIndex());
    writeEndpoints(output, members.getMembers());
    writeEndpoints(output, members.getVotingMembers());
  }

  private static RaftGroupMembersView readMembers(ByteBuf input) {
    return MODELS.createRaftGroupMembersViewBuilder()
        .setLogIndex(input.readLong())
        .setMembers(readEndpoints(input))
        .setVotingMembers(readEndpoints(input))
        .build();
  }

  /** Node ids are "n" and one digit. */
  private static void writeEndpoints(ByteBuf output, Collection<RaftEndpoint> endpoints) {
    output.writeByte(endpoints == null ? 0 : endpoints.size());
    if (endpoints != null) {
      endpoints.forEach(endpoint -> output.writeByte(endpoint.getId().toString().charAt(1)));
    }
  }

  private static List<RaftEndpoint> readEndpoints(ByteBuf input) {
    List<RaftEndpoint> endpoints = new ArrayList<>();
    for (int count = input.readByte(); count > 0; count--) {
      endpoints.add(new MicroRaftReplica.Endpoint("n" + (char) input.readByte()));
    }
    return endpoints;
  }
}
