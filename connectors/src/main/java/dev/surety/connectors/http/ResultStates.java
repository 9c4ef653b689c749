package dev.surety.connectors.http;

import com.fasterxml.jackson.databind.JsonNode;
import dev.surety.sdk.connector.Call;
import dev.surety.sdk.connector.Setting;
import java.util.Arrays;
import java.util.regex.Pattern;

/**
 * The meaning of a {@code state} in a 2xx that is none of the protocol's. No list of failures can
 * be complete, so only a listed state reports a success.
 */
final class ResultStates {
  /** States separated by commas, or * if the field belongs to the result and reports no failure. */
  static final Setting APPLIED_STATES = Setting.optional("applied_states");

  private static final String DEFAULT_APPLIED_STATES =
      "ok,success,successful,succeeded,done,complete,completed,created,updated,deleted,accepted,"
          + "received,sent,delivered,paid,captured,confirmed,approved,published,open,active,ready,"
          + "applied,enabled,unblocked,unlocked,unchanged,no_change,not_modified";

  /** These are the protocol's also in another case, whatever applied_states lists. */
  private static final Pattern UNAPPLIED_STATE =
      Pattern.compile("pending|declined|aborted|absent|invalid", Pattern.CASE_INSENSITIVE);

  private static final Pattern UNFINISHED_STATE =
      Pattern.compile(
          "ing(?![a-z])|queued|progress|started|scheduled|submitted|review|hold|^new$|^requires",
          Pattern.CASE_INSENSITIVE);

  private ResultStates() {}

  static boolean isApplied(Call call, JsonNode state) {
    String text = state.asText();
    if (state.isTextual() && text.isEmpty()) {
      return true; // Like null, it reports nothing.
    }
    return !UNAPPLIED_STATE.matcher(text).matches()
        && Arrays.stream(
                call.settings()
                    .getOrDefault(APPLIED_STATES.name(), DEFAULT_APPLIED_STATES)
                    .split(","))
            .map(String::strip)
            .anyMatch(name -> name.equals("*") || (!name.isEmpty() && name.equalsIgnoreCase(text)));
  }

  /**
   * Whether {@code state} can be that of running work, which an abort would stop. If applied_states
   * is set, no abort is needed to discover a success, so that holds for every other state.
   */
  static boolean mayBeUnfinished(Call call, JsonNode state) {
    return call.settings().containsKey(APPLIED_STATES.name())
        || UNFINISHED_STATE.matcher(state.toString().replace("\"", "")).find();
  }
}
