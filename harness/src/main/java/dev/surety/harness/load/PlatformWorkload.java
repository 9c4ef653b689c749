package dev.surety.harness.load;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.json.JsonWriteFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.surety.harness.check.PlatformCheck;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.random.RandomGenerator;

/** Events for the platform example. Their text would break a request that did not encode it. */
public final class PlatformWorkload implements Workload {
  private static final int ORGANIZATION_COUNT = 20;
  private static final int PROJECT_COUNT = 200;
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final List<String> NAMES =
      List.of(
          "plain",
          "../../admin",
          "a/b?c=d&e#f",
          "%2F%00 +",
          "x\r\nAuthorization: y",
          "{token}{key}",
          "\"\\;\u00e9\ud83d\ude00");

  private final long seed;
  private final String prefix;

  public PlatformWorkload(long seed, String streamPrefix) {
    this.seed = seed;
    this.prefix = streamPrefix + PlatformCheck.STREAM_INFIX;
  }

  /**
   * Of ten events, the first opens a sandbox, the second a pull request, and the last closes one.
   */
  @Override
  public LoadEvent createEvent(int index) {
    ObjectNode data = JSON.createObjectNode();
    if (index < ORGANIZATION_COUNT) {
      return formatEvent(
          getOrganization(index), "subscription.started", data.put("period", "PT2S"));
    }
    // A sandbox is closed 9, 109, 209 or 309 events after it was opened, so at any stage.
    int sourceIndex = index % 10 == 9 ? index - 9 - index / 10 % 4 * 100 : index;
    RandomGenerator random = EventData.createRandom(seed, sourceIndex);
    int projectIndex = random.nextInt(PROJECT_COUNT);
    String project = prefix + "project/" + projectIndex;
    String name = NAMES.get(random.nextInt(NAMES.size())) + '-' + sourceIndex;
    data.put("organization", getOrganization(projectIndex % ORGANIZATION_COUNT));
    return switch (index % 10) {
      case 0 -> {
        data.put("name", name).put("image", "image-" + index);
        yield formatEvent(
            project, "sandbox.opened", data.put("lifetime", "PT" + random.nextInt(1, 5) + "S"));
      }
      case 1 -> {
        // The connector refuses a ".." segment in a path without a request.
        data.put("repository", name.replace("..", "_")).put("number", index);
        yield formatEvent(project, "pull_request.opened", data.put("diff", "+" + name));
      }
      case 9 -> formatEvent(project, "sandbox.closed", data.put("name", name));
      default ->
          formatEvent(project, "usage.metered", data.put("cents", random.nextInt(1, 1_000_000)));
    };
  }

  private String getOrganization(int index) {
    return prefix + "organization/" + index;
  }

  private static LoadEvent formatEvent(String stream, String type, ObjectNode data) {
    try {
      String json = JSON.writer().with(JsonWriteFeature.ESCAPE_NON_ASCII).writeValueAsString(data);
      return new LoadEvent(stream, type, json);
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }
}
