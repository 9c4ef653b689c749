package dev.surety.core;

import static dev.surety.protocol.CallKind.CALL_KIND_SEND;

import dev.surety.core.record.WireNames;
import dev.surety.protocol.CallKind;
import dev.surety.protocol.Command;
import dev.surety.protocol.CommandBatch;
import dev.surety.protocol.Contract;
import dev.surety.protocol.EvidenceKind;
import dev.surety.protocol.ObligationView;
import dev.surety.protocol.Outcome;
import dev.surety.protocol.ProviderStatistics;
import java.time.Duration;

/** Tests in which each stream has one event, whose obligation is at offset 1. */
abstract class EffectTestBase {
  static final Contract KEYS = PartitionFixture.KEYS_ONLY;
  static final Contract KEYS_AND_LOOKUP = KEYS.toBuilder().setLookupLagMs(0).build();
  static final Contract LOOKUP =
      Contract.newBuilder().setLookupLagMs(5_000).setRequestLifetimeMs(10_000).build();
  static final String FULFILLED = "fulfilled/none";
  static final String UNKNOWN = "failed/outcome_unknown";

  PartitionFixture fixture;

  void startPartition(Contract contract, EvidenceKind sendReply, EvidenceKind otherReply) {
    fixture = new PartitionFixture(contract);
    setReplies(sendReply, otherReply);
  }

  void setReplies(EvidenceKind sendReply, EvidenceKind otherReply) {
    fixture.provider = call -> call.kind() == CALL_KIND_SEND ? sendReply : otherReply;
  }

  /** The obligation's target is the stream's name. */
  void recordObligation(String stream) {
    fixture.append(stream, PartitionFixture.createEvent("event", stream));
  }

  void advanceSeconds(long seconds) {
    fixture.advanceTime(Duration.ofSeconds(seconds));
  }

  void changeLeaders(int termCount, Duration termDuration) {
    for (int count = 0; count < termCount; count++) {
      fixture.restart();
      fixture.advanceTime(termDuration);
    }
  }

  /** Returns the outcome and its cause, or the reason for waiting. */
  String getState(String stream) {
    ObligationView view = fixture.getObligation(stream, 1);
    Outcome outcome = view.getSettled().getOutcome();
    return view.hasOpen()
        ? WireNames.getName(view.getWaitReason())
        : WireNames.getName(outcome.getKind()) + "/" + WireNames.getName(outcome.getCause());
  }

  ProviderStatistics getStatistics() {
    return fixture.getStatistics().getProvidersOrThrow(PartitionFixture.PROVIDER);
  }

  long countCalls(CallKind kind) {
    return fixture.calls.stream().filter(call -> call.kind() == kind).count();
  }

  void applyUnversionedEntry(long timeMs, Command.Builder command) {
    var entry = CommandBatch.newBuilder().setTimeMs(timeMs).addCommands(command.setStream("s"));
    fixture.partition.applyBatch(fixture.partition.getAppliedIndex() + 1, entry.build(), null);
  }
}
