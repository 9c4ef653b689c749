package dev.surety.node.http.stream;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.surety.core.record.WireNames;
import dev.surety.node.http.Json;
import dev.surety.protocol.HostWaitReason;
import dev.surety.protocol.StreamView;
import java.io.IOException;

/** Writes why a processor is behind in a stream. */
final class HostWaitJson {
  private HostWaitJson() {}

  /** Both fields are null if the processor is up to date, or the leader is of release 0.3.0. */
  static void writeFields(JsonGenerator json, StreamView view, String processorId)
      throws IOException {
    HostWaitReason reason =
        view.getWaitReasonsOrDefault(processorId, HostWaitReason.HOST_WAIT_REASON_UNSPECIFIED);
    String detail = describeReason(reason);
    Json.writeText(json, "waiting_reason", detail.isEmpty() ? "" : WireNames.getName(reason));
    Json.writeText(json, "waiting_detail", detail);
  }

  private static String describeReason(HostWaitReason reason) {
    return switch (reason) {
      case HOST_WAIT_REASON_UNCONFIRMED_RESTORE ->
          "The cluster was restored, and processes nothing until `surety recovery confirm`.";
      case HOST_WAIT_REASON_REMOVED -> "An operator has removed the processor.";
      case HOST_WAIT_REASON_PAUSED -> "The processor is paused until `surety processors resume`.";
      case HOST_WAIT_REASON_PARKED -> "The stream is parked at an event. Its error has the cause.";
      case HOST_WAIT_REASON_NO_WORKER ->
          "No worker that runs the processor is connected to the stream's leader.";
      case HOST_WAIT_REASON_RERUN ->
          "Its next event is an outcome of another processor, whose rerun of this stream has to end first.";
      case HOST_WAIT_REASON_STANDBY ->
          "Workers are connected, but their version may not take this stream."
              + " Check their logs and `surety processors list`.";
      case HOST_WAIT_REASON_WORKER_UNAVAILABLE ->
          "Its workers send no heartbeats, or wait out a delay after repeated crashes.";
      case HOST_WAIT_REASON_RETRY_BACKOFF -> "The last try failed. The next one follows a backoff.";
      case HOST_WAIT_REASON_QUEUED -> "It is queued for a worker.";
      case HOST_WAIT_REASON_PROCESSING -> "Its events are being processed.";
      case HOST_WAIT_REASON_UNSPECIFIED, UNRECOGNIZED -> "";
    };
  }
}
