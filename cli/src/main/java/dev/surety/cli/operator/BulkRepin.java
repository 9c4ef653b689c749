package dev.surety.cli.operator;

import static dev.surety.protocol.TerminalText.neutralizeText;

import com.fasterxml.jackson.databind.JsonNode;
import dev.surety.client.ObligationStatus;
import dev.surety.client.SuretyClient;
import dev.surety.client.SuretyException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Repins the obligations of one provider. An operator confirms one change of the settings, so
 * obligations that are pinned to different ones move only if the operator names those.
 */
final class BulkRepin {
  private static final int MAX_LISTED_GROUP_COUNT = 20;

  /** The obligations with one pinned_settings_id. */
  private record Group(long obligationCount, String example) {}

  private final SuretyClient client;
  private final String provider;
  private final @Nullable String account;
  private final List<String> refusals = new ArrayList<>();

  BulkRepin(SuretyClient client, String provider, @Nullable String account) {
    this.client = client;
    this.provider = provider;
    this.account = account;
  }

  /** Returns the obligations as it repins them. Throws if {@code settingsIds} must not be empty. */
  Iterator<JsonNode> repinObligations(List<String> settingsIds) throws IOException {
    List<ObligationStatus> outdated =
        client
            .listObligations(null, ObligationStatus.Filter.OPEN, provider)
            .filter(open -> awaitsRepin(open) || open.json().hasNonNull("pinned_settings_id"))
            .filter(
                open -> account == null || account.equals(open.json().path("account").textValue()))
            .filter(open -> settingsIds.isEmpty() || settingsIds.contains(getSettingsId(open)))
            .toList();
    if (settingsIds.isEmpty() && outdated.stream().anyMatch(BulkRepin::awaitsRepin)) {
      requireOneGroup(outdated.stream().filter(open -> !hasAccountChanged(open)));
    }
    return outdated.stream()
        .filter(BulkRepin::awaitsRepin)
        .flatMap(open -> repinIfOutdated(open).stream())
        .iterator();
  }

  void throwIfRefused() throws IOException {
    if (!refusals.isEmpty()) {
      throw new IOException(
          neutralizeText(
              "obligations that are not repinned: %d, such as %s"
                  .formatted(refusals.size(), refusals.getFirst())));
    }
  }

  private static void requireOneGroup(Stream<ObligationStatus> outdated) throws IOException {
    Map<String, Group> groups = new TreeMap<>();
    outdated.forEach(
        open ->
            groups.merge(
                getSettingsId(open),
                new Group(
                    1,
                    describeObligation(open)
                        + ", recorded at "
                        + open.json().path("recorded_at").asText()),
                (first, next) -> new Group(first.obligationCount() + 1, first.example())));
    if (groups.size() > 1) {
      String list =
          groups.entrySet().stream()
              .limit(MAX_LISTED_GROUP_COUNT)
              .map(
                  group ->
                      neutralizeText(
                          "  --from %s (obligations: %d, such as %s)"
                              .formatted(
                                  group.getKey(),
                                  group.getValue().obligationCount(),
                                  group.getValue().example())))
              .collect(Collectors.joining("\n"));
      throw new IOException(
          "nothing was repinned, because the obligations are pinned to %d different settings or secrets. Name those that reach the same account as the current ones:\n%s"
              .formatted(groups.size(), list));
    }
  }

  /** A node of release 0.4.0 reports none, so each of its obligations is a group. */
  private static String getSettingsId(ObligationStatus obligation) {
    return obligation.json().path("pinned_settings_id").asText(obligation.id());
  }

  private static boolean hasAccountChanged(ObligationStatus obligation) {
    return obligation.json().path("account_changed").asBoolean();
  }

  /** A node of release 0.2.0 reports only the reason. */
  private static boolean awaitsRepin(ObligationStatus obligation) {
    return obligation.json().path("outdated_settings").asBoolean()
        || obligation.waitingReason().orElse("").equals("outdated_settings");
  }

  /** Returns nothing for an obligation that no longer waits, or whose repin is refused. */
  private Optional<JsonNode> repinIfOutdated(ObligationStatus open) {
    if (hasAccountChanged(open)) {
      refusals.add(
          describeObligation(open)
              + ": The resolver reports another account_id. If that is the same account, run `surety obligations repin ID`");
      return Optional.empty();
    }
    try {
      return Optional.of(client.getAdmin().repinObligation(open.id(), "").json());
    } catch (SuretyException e) {
      if (e.getStatus() != 409) {
        throw e;
      }
      if (awaitsRepin(client.getObligation(open.id()))) {
        refusals.add(describeObligation(open) + ": " + e.getMessage());
      }
      return Optional.empty();
    }
  }

  private static String describeObligation(ObligationStatus open) {
    return "%s of account \"%s\"".formatted(open.id(), open.json().path("account").asText(""));
  }
}
