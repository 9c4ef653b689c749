package dev.surety.connectors.http;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.io.JsonEOFException;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.node.TextNode;
import dev.surety.sdk.connector.Call;
import dev.surety.sdk.connector.ProviderResponse;
import java.io.IOException;
import java.util.Locale;
import java.util.regex.Pattern;

/** Whether the body of a 2xx response casts doubt on the success that its status reports. */
final class SuccessBodies {
  private static final Pattern STATE_FIELD =
      Pattern.compile("([\"']state[\"']|[{,]\\s*state)\\s*:");

  /** A page's scripts and attributes have states of their own. Its text can be the reply. */
  private static final Pattern SCRIPT_OR_START_TAG =
      Pattern.compile(
          "(?is)<script\\b(?:[^<]++|<(?!/?script))*+</script"
              + "|<[a-z](?:[^<>{\"']++|\"[^<>\"]*+\"|'[^<>']*+')*+>");

  /** These count even in a script or an attribute. */
  private static final Pattern UNAPPLIED_STATE_FIELD =
      Pattern.compile("\"state\"\\s*:\\s*\"(pending|declined|aborted|absent|invalid|failed)\"");

  /** Bytes that are no text, as of a compression that no header names. */
  private static final Pattern BINARY = Pattern.compile("[\\x00-\\x08\\x0E-\\x1F\\uFFFD]");

  private static final JsonFactory JSON =
      JsonFactory.builder().disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES).build();

  private static final JsonFactory LENIENT_JSON =
      JSON.rebuild()
          .enable(
              JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS,
              JsonReadFeature.ALLOW_SINGLE_QUOTES,
              JsonReadFeature.ALLOW_UNQUOTED_FIELD_NAMES)
          .build();

  private SuccessBodies() {}

  /** Whether a body that has no JSON tree has a state, or is a part of one that could have. */
  static boolean mayHideState(Call call, ProviderResponse response) {
    if (!response.getJson().isMissingNode()) {
      return false;
    }
    String body = response.getBody().strip();
    boolean labelledAsJson =
        response.getHeader("Content-Type").orElse("").toLowerCase(Locale.ROOT).contains("json");
    if (body.isEmpty()) {
      return labelledAsJson && endsWithConnection(response);
    }
    boolean isMarkup = body.startsWith("<") && body.endsWith(">");
    String text = isMarkup ? SCRIPT_OR_START_TAG.matcher(body).replaceAll("") : body;
    if (STATE_FIELD.matcher(text).find() || UNAPPLIED_STATE_FIELD.matcher(body).find()) {
      return !isLenientSuccess(call, body);
    }
    // Some receivers label a word or an id as JSON. No continuation of that could have a state.
    boolean isContainer = body.startsWith("{") || (labelledAsJson && body.startsWith("["));
    return isContainer
        ? mayBeCutOff(response, body)
        : labelledAsJson && BINARY.matcher(body).find();
  }

  /** Whether {@code body} is one whole object whose own state, if it has one, is applied. */
  private static boolean isLenientSuccess(Call call, String body) {
    try (JsonParser parser = LENIENT_JSON.createParser(body)) {
      boolean isSuccess = parser.nextToken() == JsonToken.START_OBJECT;
      while (isSuccess && parser.nextToken() == JsonToken.FIELD_NAME) {
        boolean isState = parser.currentName().equals("state");
        parser.nextToken();
        isSuccess = !isState || isAppliedState(call, parser);
        parser.skipChildren();
      }
      return isSuccess && parser.nextToken() == null;
    } catch (IOException e) {
      return false;
    }
  }

  /** With a lookup, the provider's own states are left to it, as in strict JSON. */
  private static boolean isAppliedState(Call call, JsonParser parser) throws IOException {
    String state = parser.getText();
    return state.equals("applied")
        || (parser.currentToken() == JsonToken.VALUE_STRING
            && call.contract().lookupLag().isEmpty()
            && ResultStates.isApplied(call, TextNode.valueOf(state)));
  }

  private static boolean endsWithConnection(ProviderResponse response) {
    return response.getStatus() != 204
        && response.getStatus() != 205
        && response.getHeader("Content-Length").isEmpty()
        && response.getHeader("Transfer-Encoding").isEmpty();
  }

  /** A body that is no strict JSON, as with NaN, is whole if it is framed and ends as it began. */
  private static boolean mayBeCutOff(ProviderResponse response, String body) {
    try (JsonParser parser = JSON.createParser(body)) {
      while (parser.nextToken() != null) {
        parser.skipChildren();
      }
      return false;
    } catch (JsonEOFException e) {
      return true;
    } catch (IOException e) {
      return endsWithConnection(response) || !body.endsWith(body.startsWith("{") ? "}" : "]");
    }
  }
}
