package dev.surety.connectors.http;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import dev.surety.sdk.connector.ProviderResponse;
import java.io.IOException;
import java.util.Locale;
import java.util.regex.Pattern;

/** Whether the body of a 2xx response casts doubt on the success that its status reports. */
final class SuccessBodies {
  /** The protocol's states without an effect, and common words for failed or unfinished work. */
  private static final Pattern UNAPPLIED_STATE =
      Pattern.compile(
          "pending|declin|abort|absent|invalid|fail|reject|error|expire|denied|refus|cancel|void"
              + "|blocked|timeout|timed.?out|unsuccess|insufficient|unknown|unpaid|incomplete"
              + "|^not?[ _-]|queued|processing|progress|waiting|^requires",
          Pattern.CASE_INSENSITIVE);

  private static final Pattern STATE_FIELD = Pattern.compile("\"state\"\\s*:");

  /** Some receivers answer a word such as OK, and label it as JSON. */
  private static final Pattern PLAIN_TEXT = Pattern.compile("\\p{Alpha}[\\w .!\\r\\n]{0,63}");

  private static final JsonFactory JSON =
      JsonFactory.builder().disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES).build();

  private SuccessBodies() {}

  static boolean mayDenyEffect(ProviderResponse response) {
    return response.getJson().isMissingNode()
        ? mayHideState(response)
        : UNAPPLIED_STATE.matcher(response.getJson().path("state").asText()).find();
  }

  /** Whether a body that has no JSON tree has a state, or is a part of one that could have. */
  private static boolean mayHideState(ProviderResponse response) {
    String body = response.getBody().strip();
    boolean labelledAsJson =
        response.getHeader("Content-Type").orElse("").toLowerCase(Locale.ROOT).contains("json");
    if (body.isEmpty()) {
      return labelledAsJson && endsWithConnection(response);
    }
    boolean meantAsJson =
        body.startsWith("{") || (labelledAsJson && !PLAIN_TEXT.matcher(body).matches());
    return STATE_FIELD.matcher(body).find() || (meantAsJson && !isCompleteJson(body));
  }

  private static boolean endsWithConnection(ProviderResponse response) {
    return response.getStatus() != 204
        && response.getStatus() != 205
        && response.getHeader("Content-Length").isEmpty()
        && response.getHeader("Transfer-Encoding").isEmpty();
  }

  /** Also true for several values, a repeated key, or more levels than a tree can have. */
  private static boolean isCompleteJson(String text) {
    try (JsonParser parser = JSON.createParser(text)) {
      while (parser.nextToken() != null) {
        parser.skipChildren();
      }
      return true;
    } catch (IOException e) {
      return false;
    }
  }
}
