package dev.surety.raft.net;

import io.netty.buffer.ByteBuf;

/** A message without a reply. It is encoded on an I/O thread, and must delimit itself. */
public interface OutboundMessage {
  /** Returns an upper bound of the encoded size. */
  int getMaxSize();

  void encodeTo(ByteBuf output);
}
