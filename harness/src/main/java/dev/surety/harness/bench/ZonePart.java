package dev.surety.harness.bench;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.surety.harness.check.Verdict;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * The report of one role of zone-loss.
 *
 * @param verdict null unless the role is a load generator
 */
record ZonePart(String role, String startAt, ObjectNode figures, @Nullable Verdict verdict) {
  static Path getFile(Path directory, String role) {
    return directory.resolve(role + ".json");
  }

  static ZonePart readFile(Path file) {
    try {
      return ZonePlan.JSON
          .readerFor(ZonePart.class)
          .without(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .with(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
          .readValue(file.toFile());
    } catch (IOException e) {
      throw new IllegalArgumentException(
          file + ": expected a report of `bench zone-role`: " + e.getMessage(), e);
    }
  }

  static String getFieldName(ZonePlan.Phase phase) {
    return phase.name().toLowerCase(Locale.ROOT);
  }

  ObjectNode getPhase(ZonePlan.Phase phase) {
    return figures.withObjectProperty(getFieldName(phase));
  }

  void writeFile(Path directory) throws IOException {
    ZonePlan.JSON.writeValue(getFile(directory, role).toFile(), this);
  }
}
