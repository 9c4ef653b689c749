package dev.surety.harness.check;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.surety.harness.provider.PlatformMock;
import dev.surety.harness.provider.ProviderLogEntry;
import dev.surety.harness.provider.ProviderLogEntry.Result;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The business result of the platform example, by payload: what the clients have asked for, against
 * what the providers have done. It uses no obligation or outcome. Add all events before any entry.
 */
final class PlatformLedger {
  private static final long SANDBOX_PRICE_CENTS = 25;
  private static final ObjectMapper JSON = new ObjectMapper();

  /** Two effects in a fixed order: a creation and a deletion, or a review and a comment. */
  private static final class Workflow {
    final JsonNode request;
    @Nullable String firstKey;
    boolean isCompleted;
    boolean isDeclined;

    Workflow(JsonNode request) {
      this.request = request;
    }

    String getField(String name) {
      return request.path(name).asText();
    }
  }

  private final Map<String, Long> usedCents = new TreeMap<>();
  private final Map<String, Long> chargedCents = new HashMap<>();
  private final Map<String, Workflow> sandboxesByName = new HashMap<>();
  private final Map<String, Workflow> sandboxesById = new HashMap<>();
  private final Map<String, Workflow> reviewsByPrompt = new HashMap<>();
  private final Map<String, Workflow> reviewsByText = new HashMap<>();
  private final List<String> unexpectedEffects = new ArrayList<>();

  Set<String> getOrganizations() {
    return usedCents.keySet();
  }

  void addEvent(String type, JsonNode data) {
    switch (type) {
      case "usage.metered" ->
          usedCents.merge(
              data.path("organization").asText(), data.path("cents").asLong(), Long::sum);
      case "sandbox.opened" -> sandboxesByName.put(data.path("name").asText(), new Workflow(data));
      case "pull_request.opened" ->
          reviewsByPrompt.put("Review:\n" + data.path("diff").asText(), new Workflow(data));
      default -> {}
    }
  }

  void addEntry(ProviderLogEntry entry) {
    boolean isApplied = entry.isEffect();
    if (!PlatformMock.NAMES.contains(entry.provider())
        || !(isApplied || entry.result() == Result.DECLINED)) {
      return;
    }
    JsonNode fields = parseFields(entry.effect().eventId());
    String key = entry.effect().key();
    boolean isExpected =
        switch (entry.provider()) {
          case PlatformMock.PAYMENTS -> addCharge(fields, isApplied);
          case PlatformMock.SANDBOXES ->
              fields.has("id")
                  ? addDeletion(fields, isApplied)
                  : addCreation(fields, key, isApplied);
          case PlatformMock.MODEL -> addReview(fields, key, isApplied);
          default -> addComment(fields, isApplied);
        };
    if (!isExpected) {
      unexpectedEffects.add("repeated, out of order or not as requested: " + entry);
    }
  }

  /** Returns nothing once the result is complete and right. */
  List<String> listDifferences() {
    List<String> differences = new ArrayList<>(unexpectedEffects);
    usedCents.forEach(
        (organization, expected) -> {
          long actual = chargedCents.getOrDefault(organization, 0L);
          if (actual != expected) {
            differences.add(
                "%s: expected charges of %d cents, actual %d"
                    .formatted(organization, expected, actual));
          }
        });
    addUnfinished(sandboxesByName, "never created", "never deleted", differences);
    addUnfinished(reviewsByPrompt, "never reviewed", "never posted", differences);
    return differences;
  }

  void addCounts(Findings findings) {
    findings.addCount("charged_cents", chargedCents.values().stream().mapToLong(it -> it).sum());
    findings.addCount("deleted_sandbox_count", countCompleted(sandboxesByName));
    findings.addCount("posted_review_count", countCompleted(reviewsByPrompt));
  }

  private boolean addCharge(JsonNode fields, boolean isApplied) {
    String organization = fields.path("customer").asText();
    long cents = fields.path("cents").asLong();
    chargedCents.merge(organization, isApplied ? cents : 0, Long::sum);
    return cents > 0
        && usedCents.containsKey(organization)
        && hasField(fields, "account", organization);
  }

  private boolean addCreation(JsonNode fields, String id, boolean isApplied) {
    Workflow sandbox = sandboxesByName.get(fields.path("name").asText());
    if (sandbox == null || sandbox.firstKey != null) {
      return false;
    }
    sandbox.isDeclined = !isApplied;
    if (isApplied) {
      sandbox.firstKey = id;
      sandboxesById.put(id, sandbox);
      usedCents.merge(sandbox.getField("organization"), SANDBOX_PRICE_CENTS, Long::sum);
    }
    return hasField(fields, "account", sandbox.getField("organization"))
        && hasField(fields, "image", sandbox.getField("image"))
        && hasField(fields, "name_header", sandbox.getField("name"));
  }

  /** A declined deletion has to be tried again. */
  private boolean addDeletion(JsonNode fields, boolean isApplied) {
    Workflow sandbox = sandboxesById.get(fields.path("id").asText());
    if (sandbox == null || sandbox.isCompleted) {
      return false;
    }
    sandbox.isCompleted = isApplied;
    return hasField(fields, "account", sandbox.getField("organization"));
  }

  /** The model may see a request again, but only with the same key. */
  private boolean addReview(JsonNode fields, String key, boolean isApplied) {
    Workflow review = reviewsByPrompt.get(fields.path("prompt").asText());
    if (review == null || (review.firstKey != null && !review.firstKey.equals(key))) {
      return false;
    }
    review.firstKey = key;
    review.isDeclined |= !isApplied;
    if (isApplied) {
      reviewsByText.put(PlatformMock.createReviewText(key), review);
    }
    return true;
  }

  private boolean addComment(JsonNode fields, boolean isApplied) {
    Workflow review = reviewsByText.get(fields.path("body").asText());
    if (review == null || review.isCompleted) {
      return false;
    }
    review.isCompleted = isApplied;
    review.isDeclined = !isApplied;
    return hasField(fields, "account", review.getField("organization"))
        && hasField(fields, "repository", review.getField("repository"))
        && hasField(fields, "number", review.getField("number"));
  }

  private static void addUnfinished(
      Map<String, Workflow> workflows,
      String withoutFirst,
      String withoutSecond,
      List<String> differences) {
    for (Workflow workflow : workflows.values()) {
      if (!workflow.isCompleted && !workflow.isDeclined) {
        differences.add(
            (workflow.firstKey == null ? withoutFirst : withoutSecond) + ": " + workflow.request);
      }
    }
  }

  private static long countCompleted(Map<String, Workflow> workflows) {
    return workflows.values().stream().filter(workflow -> workflow.isCompleted).count();
  }

  private static boolean hasField(JsonNode fields, String name, String expected) {
    return expected.equals(fields.path(name).textValue());
  }

  private static JsonNode parseFields(String json) {
    try {
      return JSON.readTree(json);
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }
}
