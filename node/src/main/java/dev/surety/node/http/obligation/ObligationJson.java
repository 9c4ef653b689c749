package dev.surety.node.http.obligation;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.surety.core.record.RecordEvents;
import dev.surety.core.record.StoredJson;
import dev.surety.core.record.WireNames;
import dev.surety.node.http.Json;
import dev.surety.protocol.Attempt;
import dev.surety.protocol.AttemptHistory;
import dev.surety.protocol.Cause;
import dev.surety.protocol.Evidence;
import dev.surety.protocol.EvidenceKind;
import dev.surety.protocol.ObligationId;
import dev.surety.protocol.ObligationRecorded;
import dev.surety.protocol.ObligationRequest;
import dev.surety.protocol.ObligationView;
import dev.surety.protocol.OpenObligation;
import dev.surety.protocol.RoundedTime;
import dev.surety.protocol.StreamRecord;
import java.io.IOException;

/** Renders an obligation: its request, why it waits, its attempts and evidence, and its outcome. */
public final class ObligationJson {
  private ObligationJson() {}

  public static void writeObligation(JsonGenerator json, ObligationView view) throws IOException {
    writeId(json, "obligation_id", view, true, view.getOffset());
    json.writeStringField("stream", view.getStream());
    json.writeNumberField("offset", view.getOffset());
    json.writeStringField("state", view.hasSettled() ? "settled" : "open");
    writeRequest(json, view);
    json.writeBooleanField("in_doubt", view.getInDoubt());
    OpenObligation open = view.getOpen();
    json.writeBooleanField("accepted", open.getAccepted());
    json.writeBooleanField("outdated_settings", view.getOutdatedSettings());
    Json.writeText(json, "pinned_settings_id", view.getPinnedSettingsId());
    json.writeBooleanField("account_changed", view.getAccountChanged());
    Cause withdrawal =
        view.hasOpen()
            ? open.getWithdrawalCause()
            : view.getRecorded().getRestoreMark().getWithdrawalCause();
    Json.writeText(
        json, "withdrawn", withdrawal == Cause.CAUSE_NONE ? "" : WireNames.getName(withdrawal));
    Json.writeText(
        json, "waiting_reason", view.hasOpen() ? WireNames.getName(view.getWaitReason()) : "");
    Json.writeText(json, "waiting_detail", view.hasOpen() ? describeWait(view) : "");
    writeId(json, "blocked_by", view, view.hasBlockedByOffset(), view.getBlockedByOffset());
    AttemptHistory history = view.hasOpen() ? open.getHistory() : view.getSettled().getHistory();
    json.writeNumberField("attempt_count", history.getAttemptCount());
    Json.writeObjects(json, "attempts", history.getAttemptsList(), ObligationJson::writeAttempt);
    Json.writeObjects(json, "evidence", history.getEvidenceList(), ObligationJson::writeEvidence);
    Json.writeTime(json, "settled_at", view.getSettledAtMs());
    if (view.hasSettled()) {
      RecordEvents.writeOutcome(json, view.getSettled().getOutcome());
    } else {
      json.writeNullField("outcome");
    }
    Json.writeObject(
        json, "finding", view.hasFinding(), view.getFinding(), ObligationJson::writeNote);
    json.writeBooleanField("needs_attention", view.getNeedsAttention());
    json.writeBooleanField("accepts_finding", view.getAcceptsFinding());
    json.writeBooleanField(
        "withheld", open.getWithheld() || view.getRecorded().getRestoreMark().getWithheld());
    json.writeBooleanField("requires_denial", view.getRequiresDenial());
    json.writeBooleanField("replaced_by_rerun", view.getReplacedByRerun());
    Json.writeObjects(json, "decisions", view.getDecisionsList(), ObligationJson::writeDecision);
    Json.writeObjects(json, "notes", view.getNotesList(), ObligationJson::writeNote);
  }

  static void writeFeedEntry(JsonGenerator json, ObligationView view) throws IOException {
    json.writeStringField("entry", view.getFindingEntry() ? "finding" : "outcome");
    writeObligation(json, view);
  }

  private static void writeNote(JsonGenerator json, StreamRecord note) throws IOException {
    Json.writeTime(json, "time", note.getTimeMs());
    RecordEvents.writeOutcome(json, note.getObligationNote().getFinding());
  }

  private static void writeRequest(JsonGenerator json, ObligationView view) throws IOException {
    ObligationRecorded recorded = view.getRecorded();
    ObligationRequest request = recorded.getRequest();
    json.writeStringField("provider", request.getProvider());
    json.writeStringField("target", request.getTarget());
    Json.writeText(json, "account", request.getAccount());
    Json.writeText(json, "operation", request.getOperation());
    StoredJson.writeField(json, "payload", request.getPayloadJson());
    json.writeStringField("idempotency_key", recorded.getIdempotencyKey());
    json.writeStringField("processor", recorded.getProcessorId());
    RecordEvents.writeOrigin(json, recorded);
    json.writeNumberField("source_offset", recorded.getSourceOffset());
    Json.writeText(json, "source_event_id", recorded.getSourceEventId());
    Json.writeText(json, "tag", request.getTag());
    Json.writeText(json, "supersede_key", request.getSupersedeKey());
    Json.writeText(json, "traceparent", recorded.getTraceparent());
    Json.writeTime(json, "recorded_at", view.getRecordedAtMs());
    json.writeStringField(
        "not_before",
        request.getNotBeforeMs() == 0 ? null : RoundedTime.getNotBefore(request).toString());
    Json.writeTime(json, "expires_at", recorded.getExpiresAtMs());
    writeId(
        json,
        "resubmitted_from",
        view,
        recorded.hasResubmittedFromOffset(),
        recorded.getResubmittedFromOffset());
    writeId(
        json,
        "resubmitted_as",
        view,
        recorded.hasResubmittedAsOffset(),
        recorded.getResubmittedAsOffset());
  }

  private static void writeDecision(JsonGenerator json, StreamRecord record) throws IOException {
    Json.writeTime(json, "time", record.getTimeMs());
    json.writeStringField("action", record.getOperatorAction().getAction());
    json.writeStringField("operator", record.getOperatorAction().getOperator());
    Json.writeText(json, "comment", record.getOperatorAction().getComment());
  }

  private static void writeAttempt(JsonGenerator json, Attempt attempt) throws IOException {
    json.writeNumberField("number", attempt.getNumber());
    json.writeStringField("node", attempt.getSender().getNodeId());
    Json.writeTime(json, "started_at", attempt.getStartedAtMs());
    Json.writeTime(json, "not_after", attempt.getNotAfterMs());
    json.writeBooleanField("open", attempt.getOpen());
    json.writeBooleanField("call_closed", attempt.getCallClosed());
  }

  private static void writeEvidence(JsonGenerator json, Evidence evidence) throws IOException {
    Json.writeTime(json, "time", evidence.getTimeMs());
    json.writeStringField("call", WireNames.getName(evidence.getCallKind()));
    json.writeStringField("kind", WireNames.getName(evidence.getKind()));
    Json.writeNumber(json, "attempt", evidence.getAttemptNumber() > 0, evidence.getAttemptNumber());
    Json.writeText(json, "message", evidence.getMessage());
    Json.writeText(json, "handle", evidence.getHandle());
    Json.writeNumber(
        json, "retry_after_ms", evidence.hasRetryAfterMs(), evidence.getRetryAfterMs());
  }

  /** Returns the cause that the last call reported, or else the usual causes. */
  private static String describeMisconfiguration(AttemptHistory history) {
    String usualCauses =
        " Check the credentials and the URL, and that an http provider declares success"
            + " (protocol, statuses or pointer) and lookup_retention.";
    if (history.getEvidenceCount() == 0) {
      return usualCauses;
    }
    Evidence last = history.getEvidenceList().getLast();
    return last.getKind() == EvidenceKind.EVIDENCE_KIND_MISCONFIGURED || last.getMisconfigured()
        ? " The last call reported: " + last.getMessage()
        : usualCauses;
  }

  private static String describeWait(ObligationView view) {
    ObligationRequest request = view.getRecorded().getRequest();
    String provider = "provider \"" + request.getProvider() + '"';
    return switch (view.getWaitReason()) {
      case WAIT_REASON_BEHIND_EARLIER_OBLIGATION ->
          "Obligation %s has the same provider and target, and must settle first."
              .formatted(new ObligationId(view.getStream(), view.getBlockedByOffset()));
      case WAIT_REASON_ARCHIVE ->
          "It waits for the archive, or for the confirmation of a restore. A test copy sends nothing.";
      case WAIT_REASON_CREDENTIALS ->
          "It waits for its account's token from the resolver of "
              + provider
              + (view.getCredentialsError().isEmpty() ? "." : ": " + view.getCredentialsError());
      case WAIT_REASON_EARLIER_REQUEST ->
          "An unanswered request of obligation %s can still take effect, until its request_lifetime is over."
              .formatted(new ObligationId(view.getStream(), view.getBlockedByOffset()));
      case WAIT_REASON_NOT_BEFORE ->
          "It must not be sent before " + RoundedTime.getNotBefore(request) + ".";
      case WAIT_REASON_RATE_LIMIT ->
          "It waits for a permit under a rate limit of " + provider + ".";
      case WAIT_REASON_CONCURRENCY_LIMIT ->
          "A concurrency limit of " + provider + " is reached, so it waits for a call to end.";
      case WAIT_REASON_PAUSED ->
          "Calls to " + provider + " or to this account are paused until an operator resumes them.";
      case WAIT_REASON_CIRCUIT_OPEN ->
          "Calls to " + provider + " or to this target keep failing, so only probes are sent.";
      case WAIT_REASON_MISCONFIGURED ->
          "Calls to "
              + provider
              + " wait until its configuration is corrected, as with `surety providers apply`."
              + describeMisconfiguration(view.getOpen().getHistory());
      case WAIT_REASON_REFUSED ->
          "The request is refused by "
              + provider
              + " ("
              + view.getOpen().getRefusal().getMessage()
              + "). It is retried until the cause is corrected, and fails as invalid if other work"
              + " succeeds meanwhile or refusal_timeout passes.";
      case WAIT_REASON_OUTDATED_SETTINGS ->
          "Its calls fail under the earlier settings of "
              + provider
              + ". If the current settings reach the same account, repin the obligation.";
      case WAIT_REASON_THROTTLED ->
          "A call to " + provider + " was throttled, so calls wait for its Retry-After time.";
      case WAIT_REASON_CALL_IN_FLIGHT -> "A call to " + provider + " is in flight.";
      case WAIT_REASON_RETRY_BACKOFF ->
          "The last call to " + provider + " gave no outcome. The next one follows a backoff.";
      case WAIT_REASON_ACCEPTED ->
          "The request was accepted by " + provider + ", which is polled until it has a result.";
      case WAIT_REASON_IN_DOUBT ->
          "A request to "
              + provider
              + " may have taken effect. It waits for proof, or for an operator to resolve it.";
      case WAIT_REASON_WITHHELD ->
          "A recovery may have lost a request for it, so it is not sent. It ends as"
              + " outcome_unknown, unless a lookup finds its effect.";
      case WAIT_REASON_READY, WAIT_REASON_NONE, UNRECOGNIZED ->
          "Nothing blocks it, and the reconciler is about to process it.";
    };
  }

  private static void writeId(
      JsonGenerator json, String field, ObligationView view, boolean present, long offset)
      throws IOException {
    Json.writeText(
        json, field, present ? new ObligationId(view.getStream(), offset).toString() : "");
  }
}
