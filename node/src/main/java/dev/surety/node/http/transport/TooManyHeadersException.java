package dev.surety.node.http.transport;

import io.netty.handler.codec.DecoderException;

/** The headers of all open requests exceed their share of the heap. */
public final class TooManyHeadersException extends DecoderException {
  private static final long serialVersionUID = 1;

  TooManyHeadersException(int maxCount) {
    super("headers in flight: the limit is %d for one request under this load".formatted(maxCount));
  }
}
