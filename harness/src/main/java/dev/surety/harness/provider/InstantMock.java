package dev.surety.harness.provider;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.surety.harness.digest.DigestTable;
import dev.surety.harness.digest.Digests;
import dev.surety.harness.provider.ProviderLogEntry.Call;
import dev.surety.harness.provider.ProviderLogEntry.Result;
import io.netty.buffer.Unpooled;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.internal.buffer.BufferInternal;
import java.util.stream.IntStream;

/**
 * The provider of the speed benchmarks: it has keys and nothing else, applies a send at once, and
 * logs it as one entry. Of its behavior, only the outage and the limit apply. A stream's name can
 * select a {@link StreamFault}.
 */
final class InstantMock implements ProviderMock {
  /** Enough stripes that a table's growth holds its lock for under a millisecond. */
  private static final int STRIPE_BITS = 9;

  private static final long SLOW_REPLY_MS = 8_000;

  private final MockContext context;
  private final KeyStripe[] stripes =
      IntStream.range(0, 1 << STRIPE_BITS).mapToObj(_ -> new KeyStripe()).toArray(KeyStripe[]::new);

  /** Two generations of key digests. A key is kept for one to two retention periods. */
  private static final class KeyStripe {
    private DigestTable current = new DigestTable(0, null);
    private DigestTable previous = new DigestTable(0, null);
    private long rotatedAtMs = System.currentTimeMillis();

    boolean add(long digest) {
      long nowMs = System.currentTimeMillis();
      if (nowMs - rotatedAtMs > StandardMocks.INSTANT_KEY_RETENTION_MS) {
        previous.close();
        previous = current;
        current = new DigestTable(0, null);
        rotatedAtMs = nowMs;
      }
      return previous.findRow(digest) == DigestTable.NO_ROW
          && current.insertRow(digest) != DigestTable.NO_ROW;
    }
  }

  /** Created at its first use. */
  private static final class LargeReply {
    private static final byte[] JSON =
        ("{\"state\":\"applied\",\"result\":["
                + "{\"id\":1234567,\"name\":\"an item of the list\"},".repeat(91_000)
                + "{}]}")
            .getBytes(US_ASCII);

    /** Direct, or each reply would stall the mock while it is copied. */
    static final Buffer BODY =
        BufferInternal.buffer(
            Unpooled.unreleasableBuffer(Unpooled.directBuffer(JSON.length).writeBytes(JSON)));
  }

  InstantMock(MockContext context) {
    this.context = context;
  }

  @Override
  public MockContext getContext() {
    return context;
  }

  @Override
  public String getYaml(String baseUrl) {
    return MockContract.INSTANT.toYaml(baseUrl, context.getInitialBehavior(), "{statuses: [204]}");
  }

  @Override
  public void handle(HttpServerRequest request, String path, byte[] body) {
    if (!path.equals(EffectRequests.PATH)) {
      request.response().setStatusCode(404).end();
      return;
    }
    Effect effect = EffectRequests.admitSend(context, request, body);
    if (effect == null) {
      return;
    }
    long digest = Digests.hashText(effect.key());
    KeyStripe stripe = stripes[(int) (digest >>> (Long.SIZE - STRIPE_BITS))];
    synchronized (stripe) {
      context.log(Call.SEND, stripe.add(digest) ? Result.APPLIED : Result.RECEIVED, effect);
    }
    StreamFault fault = StreamFault.findFault(effect.stream());
    if (fault == StreamFault.LARGE_REPLY) {
      request.response().putHeader("content-type", "application/json").end(LargeReply.BODY);
    } else if (fault == StreamFault.SLOW_REPLY) {
      context.schedule(SLOW_REPLY_MS, () -> request.response().setStatusCode(204).end());
    } else {
      request.response().setStatusCode(204).end();
    }
  }
}
