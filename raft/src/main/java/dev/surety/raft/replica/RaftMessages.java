package dev.surety.raft.replica;

import com.alipay.sofa.jraft.rpc.RpcRequests;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.Message;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/** The wire form of JRaft's messages: a type byte, then the protobuf message. */
final class RaftMessages {
  /** The list index is the type byte. No other message of JRaft can be sent or received. */
  private static final List<Message> PROTOTYPES =
      List.of(
          RpcRequests.AppendEntriesRequest.getDefaultInstance(),
          RpcRequests.AppendEntriesResponse.getDefaultInstance(),
          RpcRequests.RequestVoteRequest.getDefaultInstance(),
          RpcRequests.RequestVoteResponse.getDefaultInstance(),
          RpcRequests.InstallSnapshotRequest.getDefaultInstance(),
          RpcRequests.InstallSnapshotResponse.getDefaultInstance(),
          RpcRequests.TimeoutNowRequest.getDefaultInstance(),
          RpcRequests.TimeoutNowResponse.getDefaultInstance(),
          RpcRequests.ReadIndexRequest.getDefaultInstance(),
          RpcRequests.ReadIndexResponse.getDefaultInstance(),
          RpcRequests.ErrorResponse.getDefaultInstance());

  private RaftMessages() {}

  static byte[] encodeMessage(Message message) {
    byte[] bytes = new byte[1 + message.getSerializedSize()];
    while (PROTOTYPES.get(bytes[0]).getClass() != message.getClass()) {
      bytes[0]++;
    }
    try {
      message.writeTo(CodedOutputStream.newInstance(bytes, 1, bytes.length - 1));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes;
  }

  static Message decodeMessage(byte[] bytes) {
    try {
      return PROTOTYPES.get(bytes[0]).getParserForType().parseFrom(bytes, 1, bytes.length - 1);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static String getGroupId(Message request) {
    return switch (request) {
      case RpcRequests.AppendEntriesRequest append -> append.getGroupId();
      case RpcRequests.RequestVoteRequest vote -> vote.getGroupId();
      case RpcRequests.InstallSnapshotRequest install -> install.getGroupId();
      case RpcRequests.TimeoutNowRequest transfer -> transfer.getGroupId();
      case RpcRequests.ReadIndexRequest read -> read.getGroupId();
      default ->
          throw new IllegalArgumentException(
              request.getClass().getSimpleName() + " is not a request");
    };
  }
}
