package dev.surety.simulation.cluster;

import static dev.surety.simulation.cluster.PromiseChecker.require;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.MissingNode;
import dev.surety.protocol.StateEntry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.function.Consumer;

/** Checks that a {@link LedgerBuild} drops or keeps a field of one stream only as it declares. */
final class FieldChecker {
  private static final ObjectMapper JSON = new ObjectMapper();

  private final Consumer<String> onCase;
  private JsonNode account = MissingNode.getInstance();

  /** Feature version 2 has stored the account for this version, so a higher one drops fields. */
  private int markedVersion = Integer.MAX_VALUE;

  FieldChecker(Consumer<String> onCase) {
    this.onCase = onCase;
  }

  void recordReset() {
    account = MissingNode.getInstance();
  }

  void checkChange(StateEntry change, LedgerBuild build, boolean predatesUpgrade) {
    JsonNode next = parseJson(change);
    for (String field : LedgerBuild.FIELDS.subList(build.fieldCount(), LedgerBuild.FIELDS.size())) {
      if (!next.has(field) && account.has(field)) {
        require(
            build.fieldRule() == LedgerBuild.FieldRule.REMOVED
                || build.getVersion() > markedVersion,
            "field is dropped",
            field);
        onCase.accept("deploy/dropped_field");
      } else if (next.has(field)) {
        require(
            build.fieldRule() == LedgerBuild.FieldRule.STABLE_IDENTITY
                && next.get(field).equals(account.get(field)),
            "field is carried over",
            field);
        onCase.accept("deploy/kept_field");
      }
    }
    account = next;
    markedVersion = predatesUpgrade ? build.getVersion() : Integer.MAX_VALUE;
  }

  private static JsonNode parseJson(StateEntry change) {
    try {
      return JSON.readTree(change.getValueJson().newInput());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
