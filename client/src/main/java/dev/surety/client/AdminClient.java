package dev.surety.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An operator's calls. Each returns the JSON of docs/reference/http-api.md. A decision whose
 * outcome is unknown is not repeated: see {@link SuretyException#mayHaveTakenEffect}.
 */
public final class AdminClient {
  /** What an operator found out about an obligation in doubt. */
  public static final class Finding {
    private final ObjectNode fields;

    private Finding(String outcome) {
      fields = JsonNodeFactory.instance.objectNode().put("outcome", outcome);
    }

    /** The provider observed the effect. {@code resultJson} is what it would have answered. */
    public static Finding createFulfilled(String resultJson) {
      var finding = new Finding("fulfilled");
      finding.fields.putRawValue(
          "result", new RawValue(ClientJson.checkValue("result", resultJson)));
      return finding;
    }

    /** The provider never observed the effect, and never will. */
    public static Finding createExpired() {
      return new Finding("expired");
    }

    /** {@code reason} is declined, invalid or outcome_unknown. */
    public static Finding createFailed(String reason) {
      var finding = new Finding("failed");
      finding.fields.put("reason", reason);
      return finding;
    }
  }

  /** An action on many of a processor's obligations or events. See docs/guides/bad-deploys.md. */
  public enum BulkAction {
    CANCEL,
    RETRY,
    SKIP,
    /** Gives the running build the timers of other builds at which it is parked. */
    DELIVER_TIMERS,
    RERUN
  }

  /** How many items an action was applied to, or in a dry run would be, and how many it refused. */
  public record BulkResult(long appliedCount, long refusedCount) {}

  private static final Duration VERIFY_TIMEOUT = Duration.ofHours(12);

  private final Transport transport;

  AdminClient(Transport transport) {
    this.transport = transport;
  }

  public ObligationStatus cancelObligation(String id, String comment) {
    return decideObligation(id, "cancel", Map.of("comment", comment));
  }

  public ObligationStatus resolveDoubt(String id, Finding finding, String comment) {
    return decideObligation(id, "resolve", finding.fields.deepCopy().put("comment", comment));
  }

  /** Takes an unknown outcome off the list of those that need an operator. It stays unknown. */
  public ObligationStatus dismissObligation(String id, String comment) {
    return decideObligation(id, "dismiss", Map.of("comment", comment));
  }

  /**
   * Lets an obligation use its provider's current settings. Unless they reach the same account as
   * its earlier calls did, the effect can be repeated.
   */
  public ObligationStatus repinObligation(String id, String comment) {
    return decideObligation(id, "repin", Map.of("comment", comment));
  }

  /** Returns the new obligation. */
  public ObligationStatus resubmitObligation(String id, String comment) {
    return decideObligation(id, "resubmit", Map.of("comment", comment));
  }

  /**
   * Stores all of {@code events} or none, as history that builds state and causes no effects.
   * Returns their offsets. Needs only the append scope.
   */
  public List<Long> importEvents(String stream, List<NewEvent> events) {
    return importEvents(stream, events, false);
  }

  /** With {@code keepTimers}, the events also set the timers that are not due yet. */
  public List<Long> importEvents(String stream, List<NewEvent> events, boolean keepTimers) {
    return new WaitResult(transport.fetchJson(createImport(stream, events, keepTimers))).offsets();
  }

  /** Also waits until the events are processed, and so learns how many timers were discarded. */
  public WaitResult importAndWait(
      String stream, List<NewEvent> events, boolean keepTimers, Duration timeout) {
    return new WaitResult(
        transport.fetchAfterWait(
            createImport(stream, events, keepTimers).withQuery("wait", "processed"), timeout));
  }

  private static Request createImport(String stream, List<NewEvent> events, boolean keepTimers) {
    return Request.createAppend(stream, events)
        .withQuery("import", true)
        .withQuery("keep_timers", keepTimers ? true : null);
  }

  /** Once a pause has returned, the processor commits nothing until it is resumed. */
  public JsonNode setProcessorPaused(String processorId, boolean paused) {
    return transport.fetchJson(
        Request.create("POST", "processors", processorId, paused ? "pause" : "resume"));
  }

  /**
   * Pins the registered version, and gives {@code percent} of the streams to the workers of {@code
   * version}. Call it before they start, and again to change the share. {@link #getCluster} has
   * each version's figures.
   */
  public JsonNode setRollout(String processorId, int version, int percent) {
    return transport.fetchJson(
        Request.create("POST", "processors", processorId, "rollout")
            .withJson(Map.of("version", version, "percent", percent)));
  }

  /** Ends the rollout, so that its version takes every stream. */
  public JsonNode promoteRollout(String processorId) {
    return transport.fetchJson(Request.create("POST", "processors", processorId, "promote"));
  }

  /** Ends the rollout. Once this has returned, its version commits nothing. */
  public JsonNode abortRollout(String processorId) {
    return transport.fetchJson(Request.create("POST", "processors", processorId, "abort"));
  }

  /** Retires the id permanently. Its open obligations continue. */
  public JsonNode removeProcessor(String processorId) {
    return transport.fetchJson(Request.create("DELETE", "processors", processorId));
  }

  /** Lists lazily. A null {@code processorId} means all. */
  public Stream<ObligationStatus> listObligations(
      @Nullable String processorId, Selection selection, ObligationStatus.Filter filter) {
    Request request =
        selection
            .createListing("obligations")
            .withQuery("processor", processorId)
            .withQuery("state", filter.name().toLowerCase(Locale.ROOT));
    return Pages.streamItems(transport, request, "obligations").map(ObligationStatus::new);
  }

  /** Runs {@code action} to its end, and passes each selected item to {@code onItem}. */
  public BulkResult runBulkAction(
      BulkAction action,
      String processorId,
      Selection selection,
      boolean dryRun,
      String comment,
      Consumer<JsonNode> onItem) {
    Request request =
        Request.create(
                "POST",
                "processors",
                processorId,
                action.name().toLowerCase(Locale.ROOT).replace('_', '-'))
            .withJson(Map.of("comment", comment));
    if ((action == BulkAction.SKIP || action == BulkAction.DELIVER_TIMERS) && !dryRun) {
      request = request.withoutRepeat(); // A repeat could skip a stream's next event too.
    }
    return runPages(request, selection, dryRun, onItem);
  }

  /**
   * Records {@code finding} for each selected obligation that a recovery has withheld, and that has
   * no finding since. A denial must hold for the work under any key, and for the key itself.
   *
   * @param listedAt {@link #getTime} before the listing that you checked. What was withheld later
   *     is refused
   */
  public BulkResult resolveWithheld(
      Selection selection,
      Instant listedAt,
      Finding finding,
      boolean dryRun,
      String comment,
      Consumer<JsonNode> onItem) {
    Request request =
        Request.create("POST", "recovery", "resolve")
            .withQuery("listed_at", listedAt)
            .withJson(finding.fields.deepCopy().put("comment", comment));
    return runPages(request, selection, dryRun, onItem);
  }

  /**
   * Resubmits each selected obligation that a recovery has withheld, and an operator has denied.
   */
  public BulkResult resubmitWithheld(
      Selection selection, boolean dryRun, String comment, Consumer<JsonNode> onItem) {
    return resubmitWithheld(selection, /* includeOvertaken= */ false, dryRun, comment, onItem);
  }

  /**
   * Like the other overload.
   *
   * @param includeOvertaken also resubmits work that will follow later work of its lane
   */
  public BulkResult resubmitWithheld(
      Selection selection,
      boolean includeOvertaken,
      boolean dryRun,
      String comment,
      Consumer<JsonNode> onItem) {
    Request request =
        Request.create("POST", "recovery", "resubmit").withJson(Map.of("comment", comment));
    // A node of release 0.4.0 refuses the parameter.
    return runPages(
        includeOvertaken ? request.withQuery("overtaken", true) : request,
        selection,
        dryRun,
        onItem);
  }

  /**
   * Lets the selected timers from before a recovery cause effects again. If the lost history has
   * fired, cancelled or replaced one, its work can be repeated. Times select the due time.
   */
  public BulkResult confirmTimers(
      Selection selection, boolean dryRun, String comment, Consumer<JsonNode> onItem) {
    Request request =
        Request.create("POST", "recovery", "confirm-timers").withJson(Map.of("comment", comment));
    return runPages(request, selection, dryRun, onItem);
  }

  /**
   * Sets the selected timers that imports have discarded. Times select the due time.
   *
   * @param includeOverdue also sets those that were due before their import, which fire at once
   */
  public BulkResult restoreTimers(
      Selection selection,
      boolean includeOverdue,
      boolean dryRun,
      String comment,
      Consumer<JsonNode> onItem) {
    Request request =
        Request.create("POST", "timers", "restore")
            .withQuery("overdue", includeOverdue)
            .withJson(Map.of("comment", comment));
    return runPages(request, selection, dryRun, onItem);
  }

  private BulkResult runPages(
      Request action, Selection selection, boolean dryRun, Consumer<JsonNode> onItem) {
    Request request =
        selection
            .addQuery(action)
            .withQuery("dry_run", dryRun)
            .withQuery("limit", Pages.LISTING_PAGE_SIZE);
    long itemCount = 0;
    long refusedCount = 0;
    String pageToken = null;
    do {
      JsonNode page;
      try {
        page = transport.fetchJson(request.withQuery("page_token", pageToken));
      } catch (SuretyException e) {
        throw pageToken == null || dryRun ? e : e.asPartialFailure();
      }
      for (JsonNode item : page.path("items")) {
        itemCount++;
        refusedCount += item.hasNonNull("refusal") ? 1 : 0;
        onItem.accept(item);
      }
      pageToken = page.path("next_page_token").textValue();
    } while (pageToken != null);
    return new BulkResult(itemCount - refusedCount, refusedCount);
  }

  /** Lists the processors whose last event failed, parked or not. */
  public Stream<JsonNode> listFailures() {
    return Pages.streamItems(transport, Request.create("GET", "failures"), "failures");
  }

  public JsonNode retryEvent(String stream, String processorId, long offset, String comment) {
    return retryEvent(stream, processorId, offset, null, comment);
  }

  /**
   * Is refused unless the stream is parked for {@code failureId}. A decision about a rebuild needs
   * it.
   */
  public JsonNode retryEvent(
      String stream, String processorId, long offset, @Nullable String failureId, String comment) {
    return releaseEvent(stream, processorId, "retry", offset, failureId, comment);
  }

  public JsonNode skipEvent(String stream, String processorId, long offset, String comment) {
    return skipEvent(stream, processorId, offset, null, comment);
  }

  /**
   * Is refused unless the stream is parked for {@code failureId}. A decision about a rebuild needs
   * it.
   */
  public JsonNode skipEvent(
      String stream, String processorId, long offset, @Nullable String failureId, String comment) {
    return releaseEvent(stream, processorId, "skip", offset, failureId, comment);
  }

  /** If a partition is unavailable, its obligations are not counted and "complete" is false. */
  public JsonNode listProviders() {
    return transport.fetchJson(Request.create("GET", "providers").withQuery("partial", true));
  }

  /** Lists a provider's accounts lazily, by name. A null {@code prefix} means all. */
  public Stream<JsonNode> listAccounts(String provider, @Nullable String prefix) {
    return Pages.streamItems(
        transport,
        Request.create("GET", "providers", provider, "accounts").withQuery("prefix", prefix),
        "accounts");
  }

  /** A null {@code account} means the whole provider. */
  public JsonNode setProviderPaused(String provider, @Nullable String account, boolean paused) {
    return transport.fetchJson(
        createProviderAction(provider, account, paused ? "pause" : "resume"));
  }

  /**
   * Does nothing, and returns no account.
   *
   * @deprecated Restored work is never sent by itself, so its secrets need no confirmation.
   */
  @Deprecated
  public List<String> confirmSecrets(String provider, @Nullable String account) {
    transport.fetchJson(createProviderAction(provider, account, "confirm-secrets"));
    return List.of();
  }

  private static Request createProviderAction(
      String provider, @Nullable String account, String action) {
    return account == null
        ? Request.create("POST", "providers", provider, action)
        : Request.create("POST", "providers", provider, "accounts", account, action);
  }

  /**
   * Changes one limit. A null value stays as it is.
   *
   * @param scope limit, account_limit or target_limit
   * @param rate such as 200/s, or unlimited
   * @param concurrency 0 is unlimited
   */
  public JsonNode setProviderLimit(
      String provider, String scope, @Nullable String rate, @Nullable Integer concurrency) {
    ObjectNode limit = JsonNodeFactory.instance.objectNode().put("rate", rate);
    limit.putPOJO(
        "concurrency", concurrency != null && concurrency == 0 ? "unlimited" : concurrency);
    return transport.fetchJson(
        Request.create("POST", "providers", provider, "limits").withJson(Map.of(scope, limit)));
  }

  /** Replaces the providers with those of a configuration file's text. */
  public JsonNode applyConfiguration(String yaml) {
    return transport.fetchJson(
        Request.create("PUT", "providers")
            .withBody("application/yaml", ClientJson.encodeUtf8("yaml", yaml)));
  }

  /** Changes nothing. The result's "changes" are what {@link #applyConfiguration} would do. */
  public JsonNode previewConfiguration(String yaml) {
    return transport.fetchJson(
        Request.create("PUT", "providers")
            .withQuery("dry_run", true)
            .withBody("application/yaml", ClientJson.encodeUtf8("yaml", yaml)));
  }

  /** Returns the current providers as a configuration file. A secret is only a reference. */
  public String exportConfiguration() {
    return transport.fetchText(Request.create("GET", "providers", "export"));
  }

  /**
   * Adds or replaces an account. {@code yaml} is the value of its entry in a configuration file.
   */
  public JsonNode setAccount(String provider, String account, String yaml) {
    return transport.fetchJson(
        Request.create("PUT", "providers", provider, "accounts", account)
            .withBody("application/yaml", ClientJson.encodeUtf8("yaml", yaml)));
  }

  public JsonNode removeAccount(String provider, String account) {
    return transport.fetchJson(
        Request.create("DELETE", "providers", provider, "accounts", account));
  }

  public JsonNode getCluster() {
    return transport.fetchJson(Request.create("GET", "cluster"));
  }

  /** Returns the cluster's time, which dates its records. It needs a node that is ready. */
  public Instant getTime() {
    return transport
        .fetchResponse(Request.createHealthCheck(), System.nanoTime())
        .headers()
        .firstValue("surety-time")
        .map(timeMs -> Instant.ofEpochMilli(Long.parseLong(timeMs)))
        .orElseThrow(() -> new SuretyException(0, "The response has no Surety-Time", false, null));
  }

  /** Whether the cluster has had a restore or a forced recovery. Any token may ask. */
  public boolean hasRecovered() {
    JsonNode leaders = transport.fetchJson(Request.create("GET", "cluster", "leaders"));
    return leaders.path("recovery_count").asInt() > 0;
  }

  /** Starts to give each partition and the metadata group 3 or 5 replicas. */
  public JsonNode setReplicaCount(int replicaCount) {
    ObjectNode body = JsonNodeFactory.instance.objectNode().put("replica_count", replicaCount);
    return transport.fetchJson(Request.create("PUT", "cluster", "replicas").withJson(body));
  }

  /** Starts to move the member's replicas to other members. */
  public JsonNode drainMember(String id) {
    return transport.fetchJson(Request.create("POST", "cluster", "members", id, "drain"));
  }

  public JsonNode activateMember(String id) {
    return transport.fetchJson(Request.create("POST", "cluster", "members", id, "activate"));
  }

  public JsonNode removeMember(String id) {
    return transport.fetchJson(Request.create("DELETE", "cluster", "members", id));
  }

  /**
   * Erases {@code stream} permanently, and returns the erasure's status. Every later request for
   * that name gets 410. Repeating the call is harmless.
   *
   * @param force also discards unprocessed events, unresolved outcomes and pending cleanup calls
   */
  public JsonNode eraseStream(String stream, boolean force) {
    return transport.fetchJson(
        Request.create("DELETE", "streams", stream).withQuery("force", force));
  }

  /** The state is "complete" once no node has a byte of {@code stream}. */
  public JsonNode getErasure(String stream) {
    return transport.fetchJson(Request.createForStream("GET", stream, "erasure"));
  }

  /** Returns the statuses of the newest {@code limit} erasures, at most 1,000, newest first. */
  public JsonNode listErasures(int limit) {
    return transport
        .fetchJson(Request.create("GET", "erasures").withQuery("limit", limit))
        .required("erasures");
  }

  public JsonNode getArchive() {
    return transport.fetchJson(Request.create("GET", "archive"));
  }

  /**
   * Needs the root token. A restore is exact once the status has the state "active".
   *
   * @param url an absolute directory that all nodes share, or {@code s3://BUCKET/PREFIX}
   * @param retention null keeps the present one, or else selects seven days
   */
  public JsonNode enableArchive(String url, @Nullable Duration retention) {
    ObjectNode body = JsonNodeFactory.instance.objectNode().put("url", url);
    if (retention != null) {
      body.put("retention_seconds", roundUpToSeconds(retention));
    }
    return transport.fetchJson(Request.create("PUT", "archive").withJson(body));
  }

  /** Returns the retention rules, and the progress of trimming. */
  public JsonNode getRetention() {
    return transport.fetchJson(Request.create("GET", "retention"));
  }

  /**
   * Replaces the rule of the streams with {@code prefix}. Deletions cannot be undone. A null period
   * has no end.
   *
   * @param retention the age at which settled history is deleted
   * @param deduplication the age from which a repeated append is a new event
   */
  public JsonNode setRetention(
      String prefix, @Nullable Duration retention, @Nullable Duration deduplication) {
    ObjectNode body = JsonNodeFactory.instance.objectNode().put("prefix", prefix);
    if (retention != null) {
      body.put("retention_seconds", roundUpToSeconds(retention));
    }
    if (deduplication != null) {
      body.put("deduplication_seconds", roundUpToSeconds(deduplication));
    }
    return transport.fetchJson(Request.create("PUT", "retention").withJson(body));
  }

  /** Its streams then follow the rule of a shorter prefix, which can delete their history. */
  public JsonNode removeRetention(String prefix) {
    return transport.fetchJson(
        Request.create("DELETE", "retention").withQuery("prefix", prefix).withoutRepeat());
  }

  /** Returns the estimated size of each stream prefix. Repeat it until {@code complete} is true. */
  public JsonNode getStorage() {
    return transport.fetchJson(Request.create("GET", "storage"));
  }

  /**
   * Needs the root token. A later restore from that archive loses history. It fails if the store
   * has not recorded the disable yet, which then takes effect as soon as the store answers.
   */
  public JsonNode disableArchive() {
    return transport.fetchJson(Request.create("DELETE", "archive"));
  }

  /**
   * Like {@link #disableArchive}, but does not wait for the store. It declares that no earlier
   * image of the disks will be started without {@code --restore}, which would repeat effects.
   */
  public JsonNode disableArchiveWithoutStore() {
    return transport.fetchJson(
        Request.create("DELETE", "archive").withQuery("without_store", true));
  }

  /** Has a node read every object that a restore would need, which can take long. */
  public JsonNode verifyArchive() {
    getArchive(); // An unreachable cluster fails within the usual timeout.
    return transport
        .withTimeout(VERIFY_TIMEOUT)
        .fetchJson(Request.create("POST", "archive", "verify").withoutRepeat());
  }

  /** Declares that nobody disabled the archive after the restore's end times. */
  public JsonNode confirmArchiveComplete() {
    return confirmRestore("archive_complete");
  }

  /** Declares that effects may have followed the restore's end times, so old work is withheld. */
  public JsonNode confirmHistoryLost() {
    return confirmRestore("history_lost");
  }

  /**
   * Names every processor that was deployed before the last recovery. One whose registration was
   * lost gets the events since the recovery. Any other unknown processor then counts as new.
   */
  public JsonNode confirmDeploys(List<String> processorIds) {
    return transport.fetchJson(
        Request.create("POST", "recovery", "confirm-deploys")
            .withJson(Map.of("processors", processorIds)));
  }

  private JsonNode confirmRestore(String declaration) {
    return transport.fetchJson(
        Request.create("POST", "recovery", "confirm").withJson(Map.of("declaration", declaration)));
  }

  /** Returns the name, scopes and stream prefix of this client's token. It needs no scope. */
  public JsonNode getCurrentToken() {
    return transport.fetchJson(Request.create("GET", "token"));
  }

  public JsonNode listTokens() {
    return transport.fetchJson(Request.create("GET", "tokens"));
  }

  /** The result's "token" is the secret, which the cluster does not keep. */
  public JsonNode createToken(
      String name, List<String> scopes, @Nullable String streamPrefix, @Nullable Duration ttl) {
    ObjectNode body =
        JsonNodeFactory.instance
            .objectNode()
            .put("name", name)
            .putPOJO("scopes", scopes)
            .put("stream_prefix", streamPrefix)
            .put("ttl_seconds", ttl == null ? null : Long.valueOf(roundUpToSeconds(ttl)));
    return transport.fetchJson(Request.create("POST", "tokens").withJson(body).withoutRepeat());
  }

  /** Returns a new secret. The previous one stays valid for {@code grace}. */
  public JsonNode rotateToken(String name, Duration grace) {
    return transport.fetchJson(
        Request.create("POST", "tokens", name, "rotate")
            .withJson(Map.of("grace_seconds", roundUpToSeconds(grace)))
            .withoutRepeat());
  }

  /** Makes a token from before a restore or forced recovery valid again. */
  public JsonNode confirmToken(String name) {
    return transport.fetchJson(Request.create("POST", "tokens", name, "confirm"));
  }

  public JsonNode revokeToken(String name) {
    return transport.fetchJson(Request.create("DELETE", "tokens", name).withoutRepeat());
  }

  private ObligationStatus decideObligation(String id, String action, Object body) {
    return new ObligationStatus(
        transport.fetchJson(
            Request.create("POST", "obligations", id, action).withJson(body).withoutRepeat()));
  }

  private JsonNode releaseEvent(
      String stream,
      String processorId,
      String action,
      long offset,
      @Nullable String failureId,
      String comment) {
    Map<String, Object> body = new HashMap<>(Map.of("event_offset", offset, "comment", comment));
    if (failureId != null) {
      body.put("failure_id", failureId);
    }
    return transport.fetchJson(
        Request.create("POST", "streams", stream, "processors", processorId, action)
            .withJson(body)
            .withoutRepeat());
  }

  private static long roundUpToSeconds(Duration duration) {
    return duration.plusSeconds(1).minusNanos(1).toSeconds();
  }
}
