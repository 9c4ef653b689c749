package dev.surety.testkit;

import com.google.protobuf.ByteString;
import dev.surety.protocol.Evidence;
import dev.surety.protocol.EvidenceKind;
import dev.surety.sdk.Json;
import java.time.Duration;
import java.util.Map;

/** How a {@link FakeProvider} treats one obligation. */
public final class Reply {
  /** What happens to the first request. */
  enum Transport {
    ANSWERED,
    REQUEST_LOST,
    RESPONSE_LOST,
    NEVER_ANSWERED
  }

  final Evidence evidence;
  final Transport transport;
  final Duration delay;

  private Reply(Evidence evidence, Transport transport, Duration delay) {
    this.evidence = evidence;
    this.transport = transport;
    this.delay = delay;
  }

  /** The effect happens, and its result is an empty object. */
  public static Reply applied() {
    return applied(Map.of());
  }

  /** The effect happens, and the outcome carries {@code result}. */
  public static Reply applied(Object result) {
    return create(
        Evidence.newBuilder()
            .setKind(EvidenceKind.EVIDENCE_KIND_APPLIED)
            .setResultJson(ByteString.copyFrom(Json.encode("result", result))));
  }

  public static Reply declined(String message) {
    return create(
        Evidence.newBuilder().setKind(EvidenceKind.EVIDENCE_KIND_DECLINED).setMessage(message));
  }

  public static Reply invalid(String message) {
    return create(
        Evidence.newBuilder().setKind(EvidenceKind.EVIDENCE_KIND_INVALID).setMessage(message));
  }

  /**
   * The effect happens, but every call about it times out. Its outcome becomes unknown after {@link
   * FakeProvider#DOUBT_TIMEOUT}, or once its last resend has lapsed if that is later.
   */
  public static Reply neverAnswered() {
    return new Reply(applied().evidence, Transport.NEVER_ANSWERED, Duration.ZERO);
  }

  /** Sets the code of a declined or invalid reply. */
  public Reply withCode(String code) {
    return new Reply(evidence.toBuilder().setCode(code).build(), transport, delay);
  }

  /** The first request times out without having arrived. This reply answers the next one. */
  public Reply afterLostRequest() {
    return new Reply(evidence, Transport.REQUEST_LOST, delay);
  }

  /** The first request is handled, but times out. This reply answers the next call. */
  public Reply afterLostResponse() {
    return new Reply(evidence, Transport.RESPONSE_LOST, delay);
  }

  /** The provider accepts the request, and decides after {@code delay}. Needs lookups. */
  public Reply afterPending(Duration delay) {
    return new Reply(evidence, transport, delay);
  }

  private static Reply create(Evidence.Builder evidence) {
    return new Reply(evidence.build(), Transport.ANSWERED, Duration.ZERO);
  }
}
