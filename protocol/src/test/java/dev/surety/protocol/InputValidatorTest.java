package dev.surety.protocol;

import static dev.surety.protocol.ErrorCode.ERROR_CODE_INVALID;
import static dev.surety.protocol.ErrorCode.ERROR_CODE_TOO_LARGE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import com.google.protobuf.ByteString;
import java.util.Collections;
import java.util.List;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.Test;

class InputValidatorTest {
  @Test
  void measuresNamesInUtf8Bytes() {
    for (String character : List.of("a", "é", "€", "😀")) {
      int byteCount = ByteString.copyFromUtf8(character).size();
      assertLimit(
          Limits.MAX_NAME_BYTES / byteCount,
          count -> InputValidator.validateName("stream", character.repeat(count)),
          ERROR_CODE_INVALID,
          "stream: the limit is 1024 bytes");
    }
  }

  @Test
  void acceptsEachLimitOfAnAppendAndRefusesOneMore() {
    assertLimit(
        Limits.MAX_DATA_BYTES,
        size -> validateEvents(createEvent().setData(createData(size)).build()),
        ERROR_CODE_TOO_LARGE,
        "data:");
    assertLimit(
        Limits.MAX_ATTRIBUTE_BYTES,
        size -> validateEvents(createEvent().putAttributes("a", "x".repeat(size - 1)).build()),
        ERROR_CODE_TOO_LARGE,
        "attributes:");
    assertLimit(
        Limits.MAX_BATCH_EVENT_COUNT,
        count ->
            validateEvents(Collections.nCopies(count, createEvent().build()).toArray(Event[]::new)),
        ERROR_CODE_TOO_LARGE,
        "events:");
  }

  @Test
  void namesTheInvalidFieldOfAnAppend() {
    assertInvalid(InputValidatorTest::validateEvents, "events: expected at least one");
    assertInvalid(() -> validateEvents(createEvent().clearId().build()), "id: is required");
    assertInvalid(
        () -> validateEvents(createEvent().setId("a\ud800").build()),
        "id: unpaired surrogate at index 1");
    assertInvalid(
        () -> validateEvents(createEvent().setSource("surety.runtime").build()),
        "source: the prefix");
    assertInvalid(
        () ->
            validateEvents(
                createEvent().build(), createEvent().setType("surety.timer.fired").build()),
        "events[1].type: the prefix");
    var append = AppendRequest.newBuilder().addEvents(createEvent());
    assertInvalid(() -> InputValidator.validateAppend("", append.build()), "stream: is required");
    assertInvalid(
        () -> InputValidator.validateAppend("s", append.setExpectedOffset(-1).build()),
        "expected_offset:");
  }

  @Test
  void acceptsEachLimitOfAnOutputAndRefusesOneMore() {
    assertLimit(
        Limits.MAX_DATA_BYTES,
        size -> validateObligation(createObligation().setPayloadJson(createData(size))),
        ERROR_CODE_TOO_LARGE,
        "payload:");
    assertLimit(
        Limits.MAX_DATA_BYTES,
        size ->
            InputValidator.validateStateChange(
                StateEntry.newBuilder().setKey("k").setValueJson(createData(size)).build()),
        ERROR_CODE_TOO_LARGE,
        "state value:");
    assertLimit(
        Limits.MAX_OUTPUT_COUNT,
        count ->
            InputValidator.validateOutput(
                EventOutput.newBuilder()
                    .addObligations(createObligation())
                    .addEmittedEvents(createEvent())
                    .addTimerChanges(TimerChange.newBuilder().setName("n"))
                    .addAllCancelledSupersedeKeys(Collections.nCopies(count - 3, "k"))
                    .build()),
        ERROR_CODE_TOO_LARGE,
        "output of one event:");
  }

  /** The state machine adds these times and builds keys from them without a further check. */
  @Test
  void namesTheInvalidFieldOfAnOutput() {
    assertInvalid(() -> validateObligation(createObligation().clearProvider()), "provider:");
    assertInvalid(() -> validateObligation(createObligation().clearTarget()), "target:");
    assertInvalid(() -> validateObligation(createObligation().setTtlMs(-1)), "ttl_ms:");
    assertInvalid(() -> validateObligation(createObligation().setTtlMs(Long.MAX_VALUE)), "ttl_ms:");
    assertInvalid(
        () -> validateObligation(createObligation().setNotBeforeMs(InputValidator.MAX_TIME_MS + 1)),
        "not_before_ms:");
    var timer = TimerChange.newBuilder().setName("n").setDueAtMs(-1);
    assertInvalid(
        () ->
            InputValidator.validateOutput(EventOutput.newBuilder().addTimerChanges(timer).build()),
        "timer due_at_ms:");
    var emitted = createEvent().setType("surety.obligation.settled");
    assertInvalid(
        () ->
            InputValidator.validateOutput(
                EventOutput.newBuilder().addEmittedEvents(emitted).build()),
        "type: the prefix");
  }

  @Test
  void truncatesAMessageBetweenCodePoints() {
    assertThat(InputValidator.truncateMessage("a😀b", 2)).isEqualTo("a");
    assertThat(InputValidator.truncateMessage("a😀b", 3)).isEqualTo("a😀");
    assertThat(InputValidator.truncateMessage("a😀b", 4)).isEqualTo("a😀b");
  }

  private static void assertLimit(
      int limit, IntConsumer validate, ErrorCode expectedCode, String expectedPrefix) {
    assertThatCode(() -> validate.accept(limit)).doesNotThrowAnyException();
    assertRefused(() -> validate.accept(limit + 1), expectedCode, expectedPrefix);
  }

  private static void assertInvalid(Runnable validate, String expectedPrefix) {
    assertRefused(validate, ERROR_CODE_INVALID, expectedPrefix);
  }

  private static void assertRefused(
      Runnable validate, ErrorCode expectedCode, String expectedPrefix) {
    assertThatExceptionOfType(InvalidInputException.class)
        .isThrownBy(validate::run)
        .withMessageStartingWith(expectedPrefix)
        .returns(expectedCode, InvalidInputException::getCode);
  }

  private static void validateEvents(Event... events) {
    InputValidator.validateAppend(
        "s", AppendRequest.newBuilder().addAllEvents(List.of(events)).build());
  }

  private static void validateObligation(ObligationRequest.Builder obligation) {
    InputValidator.validateOutput(EventOutput.newBuilder().addObligations(obligation).build());
  }

  private static Event.Builder createEvent() {
    return Event.newBuilder().setId("a").setType("t");
  }

  private static ObligationRequest.Builder createObligation() {
    return ObligationRequest.newBuilder().setProvider("p").setTarget("t");
  }

  private static ByteString createData(int size) {
    return ByteString.copyFrom(new byte[size]);
  }
}
