package dev.surety.node.http.cluster;

import dev.surety.archive.Archive;
import dev.surety.archive.ArchiveException;
import dev.surety.archive.proto.History;
import dev.surety.core.metadata.MetadataRules;
import dev.surety.core.metadata.RecoveryHistory;
import dev.surety.node.archive.ArchiveRestorer;
import dev.surety.node.archive.ArchiveStatus;
import dev.surety.node.archive.ArchivedCluster;
import dev.surety.node.archive.ArchivedGroups;
import dev.surety.node.http.ApiContext;
import dev.surety.node.http.ApiException;
import dev.surety.node.http.Exchange;
import dev.surety.node.http.QueryParameters;
import dev.surety.node.http.RequestFields;
import dev.surety.node.http.Route;
import dev.surety.node.http.Route.Access;
import dev.surety.node.http.event.Refusals;
import dev.surety.protocol.ArchiveSettings;
import dev.surety.protocol.ClusterMetadata;
import dev.surety.protocol.ConfirmRestore;
import dev.surety.protocol.MetadataCommand;
import dev.surety.protocol.Rule;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/** Enables, shows, verifies and disables the archive, and confirms a restore from it. */
public final class ArchiveRoutes {
  private static final String PATH = "/v1/archive";
  private static final long MAX_RETENTION_SECONDS = Duration.ofDays(36_500).toSeconds();
  private static final long DISABLE_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(5);
  private static final Executor AFTER_POLL_INTERVAL =
      CompletableFuture.delayedExecutor(20, TimeUnit.MILLISECONDS);

  private record Verified(Archive.Verification objects, ArchivedCluster cluster) {}

  private interface ArchiveCall<T> {
    T callArchive(Archive archive) throws IOException;
  }

  private final ApiContext api;
  private final AtomicBoolean isVerifying = new AtomicBoolean();

  public ArchiveRoutes(ApiContext api) {
    this.api = api;
  }

  public List<Route> listRoutes() {
    return List.of(
        Route.get(
            PATH,
            Access.READ,
            exchange -> sendStatus(exchange, CompletableFuture.completedFuture(api.getMetadata()))),
        Route.put(PATH, Access.ADMIN, this::enableArchive),
        Route.delete(PATH, Access.ADMIN, this::disableArchive, "without_store"),
        Route.post(PATH + "/verify", Access.ADMIN, this::verifyArchive),
        Route.post("/v1/recovery/confirm", Access.ADMIN, this::confirmRestore));
  }

  private void enableArchive(Exchange exchange) {
    requireRoot(exchange);
    RequestFields.readFields(
        exchange,
        List.of("url", "retention_seconds"),
        fields -> {
          long retentionSeconds =
              fields.hasField("retention_seconds")
                  ? fields.getLong("retention_seconds", 1, MAX_RETENTION_SECONDS)
                  : 0;
          sendStatus(
              exchange,
              api.readCurrentMetadata()
                  .thenCompose(
                      metadata -> planEnabling(metadata, fields.getText("url"), retentionSeconds))
                  .thenCompose(command -> api.submitCommand(exchange, command)));
        });
  }

  /**
   * @param retentionSeconds zero keeps the present retention, or else selects the default
   */
  private static CompletableFuture<MetadataCommand.Builder> planEnabling(
      ClusterMetadata metadata, String url, long retentionSeconds) {
    long defaultMs =
        metadata.hasArchive()
            ? metadata.getArchive().getRetentionMs()
            : ArchiveRestorer.DEFAULT_RETENTION.toMillis();
    MetadataCommand.Builder command =
        MetadataCommand.newBuilder()
            .setFeatureVersion(metadata.getConfiguration().getFeatureVersion())
            .setEnableArchive(
                ArchiveSettings.newBuilder()
                    .setUrl(url)
                    .setRetentionMs(retentionSeconds > 0 ? retentionSeconds * 1000 : defaultMs)
                    .setRequestId(UUID.randomUUID().toString()));
    // A refused command writes no probe, and never reaches a leader of an older release.
    ApiContext.requireMetadata(MetadataRules.applyCommand(metadata, command.build()));
    return callInBackground(
        url,
        archive -> {
          History newest = archive.findNewestHistory();
          if (newest != null
              && !newest.getClusterId().equals(metadata.getConfiguration().getClusterId())) {
            throw new ApiException(
                409,
                "url: it has the archive of cluster %s. Use an empty directory or prefix"
                    .formatted(newest.getClusterId()));
          }
          if (newest != null && !metadata.hasArchive()) {
            String ownId =
                History.parseFrom(metadata.getArchiveRestore().getHistory()).getRequestId();
            archive.requireNotReplaced(newest, restore -> restore.getRequestId().equals(ownId));
            requireDisabled(archive, newest, metadata);
          }
          archive.probeStore();
          return command;
        });
  }

  /**
   * A new history would replace one that may be newer than the disks, unless a later recovery has
   * given that up.
   */
  private static void requireDisabled(Archive archive, History newest, ClusterMetadata metadata)
      throws IOException {
    if (RecoveryHistory.getLastTimeMs(metadata) > newest.getCreationTimeMs()) {
      return;
    }
    // A history that no node has joined has no data. A disable can precede the record of its start.
    if (newest.getParentNumber() == 0 && archive.listRuns(newest).isEmpty()) {
      if (newest.getNumber() > 1) {
        requireDisabled(archive, archive.readHistory(newest.getNumber() - 1), metadata);
      }
    } else if (metadata.getUnmarkedArchivesList().stream()
            .noneMatch(settings -> settings.getRequestId().equals(newest.getRequestId()))
        && !archive.isDisabled(newest.getNumber())) {
      throw new ApiException(
          409,
          ("url: this cluster began an archive there at %s, and these disks have no record of its"
                  + " end. If they are old copies, start empty nodes with --restore-from. Otherwise"
                  + " use an empty directory or prefix")
              .formatted(Instant.ofEpochMilli(newest.getCreationTimeMs())));
    }
  }

  private void disableArchive(Exchange exchange) {
    requireRoot(exchange);
    boolean isWithoutStore = QueryParameters.parseFlag(exchange, "without_store");
    sendStatus(
        exchange,
        api.readCurrentMetadata()
            .thenCompose(metadata -> submitDisable(exchange, metadata, isWithoutStore)));
  }

  private CompletableFuture<ClusterMetadata> submitDisable(
      Exchange exchange, ClusterMetadata metadata, boolean isWithoutStore) {
    if (!metadata.hasArchive()) {
      return CompletableFuture.completedFuture(metadata);
    }
    if (isWithoutStore
        || !Rule.MARKED_DISABLES.holdsAt(metadata.getConfiguration().getFeatureVersion())) {
      return api.submitCommand(exchange, MetadataCommand.newBuilder().setDisableArchive(true));
    }
    MetadataCommand request =
        MetadataCommand.newBuilder()
            .setRequestArchiveDisable(true)
            .setDeadlineMs(exchange.getDeadlineMs())
            .build();
    return api.auditCompletion(
            exchange,
            api.backend().metadata().submitCommand(request).thenApply(ApiContext::requireMetadata))
        .thenCompose(requested -> awaitDisable(requested, System.nanoTime() + DISABLE_TIMEOUT_NS));
  }

  private CompletableFuture<ClusterMetadata> awaitDisable(ClusterMetadata known, long deadlineNs) {
    ClusterMetadata local = api.getMetadata();
    ClusterMetadata current = local.getVersion() > known.getVersion() ? local : known;
    if (!current.getArchive().getDisabling()) {
      return CompletableFuture.completedFuture(current);
    }
    if (System.nanoTime() - deadlineNs >= 0) {
      throw new ApiException(
          409,
          "The archive will be disabled once its store has recorded that, and effects need the"
              + " archive until then. To go on without the store, add --without-store. That"
              + " declares that no earlier image of the disks will be started without --restore,"
              + " because it would repeat effects");
    }
    return CompletableFuture.completedFuture(current)
        .thenComposeAsync(_ -> awaitDisable(current, deadlineNs), AFTER_POLL_INTERVAL);
  }

  private void confirmRestore(Exchange exchange) {
    requireRoot(exchange);
    RequestFields.readFields(
        exchange,
        List.of("declaration"),
        fields -> {
          String declaration = fields.getText("declaration");
          if (!List.of("archive_complete", "history_lost").contains(declaration)) {
            throw Refusals.createUnexpected(
                "declaration", "archive_complete or history_lost", declaration);
          }
          if (!api.getMetadata().hasArchiveRestore()) {
            throw new ApiException(409, "The cluster was not restored from an archive");
          }
          var command =
              ConfirmRestore.newBuilder().setHistoryLost(declaration.equals("history_lost"));
          sendStatus(
              exchange,
              api.submitCommand(exchange, MetadataCommand.newBuilder().setConfirmRestore(command)));
        });
  }

  private void verifyArchive(Exchange exchange) {
    ClusterMetadata metadata = api.getMetadata();
    if (!metadata.hasArchive()) {
      throw new ApiException(409, "No archive is enabled. Run `surety archive enable URL`");
    }
    if (isVerifying.getAndSet(true)) {
      throw new ApiException(409, "This node is already verifying the archive");
    }
    exchange.sendJson(
        callInBackground(
                metadata.getArchive().getUrl(),
                archive -> {
                  Archive.Verification objects = archive.verifyRestore(null);
                  History plan = objects.plan();
                  ArchivedGroups groups = ArchivedGroups.readGroups(plan, archive.openReader(plan));
                  return new Verified(objects, ArchivedCluster.readCluster(archive, plan, groups));
                })
            .whenComplete((_, _) -> isVerifying.set(false)),
        (json, verified) -> {
          json.writeNumberField("base_bytes", verified.objects().baseBytes());
          json.writeNumberField("entry_count", verified.objects().entryCount());
          json.writeNumberField("entry_bytes", verified.objects().entryBytes());
          ArchiveJson.writeCuts(
              json, verified.cluster().datedHistory(), verified.cluster().lossReason());
        });
  }

  private void sendStatus(Exchange exchange, CompletableFuture<ClusterMetadata> metadata) {
    exchange.sendJson(
        metadata.thenCompose(
            current ->
                api.backend()
                    .status()
                    .collectStatuses()
                    .thenApply(nodes -> ArchiveStatus.mergeStatuses(current, nodes))),
        ArchiveJson::writeStatus);
  }

  private static void requireRoot(Exchange exchange) {
    if (!exchange.getPrincipal().isRoot()) {
      throw new ApiException(403, "This operation needs the root token");
    }
  }

  private static <T> CompletableFuture<T> callInBackground(String url, ArchiveCall<T> call) {
    return CompletableFuture.supplyAsync(
        () -> {
          try (Archive archive = openArchive(url)) {
            return call.callArchive(archive);
          } catch (ArchiveException e) {
            throw new ApiException(409, String.valueOf(e.getMessage()));
          } catch (IOException e) {
            throw new ApiException(409, "Cannot use the archive: " + e);
          }
        },
        Thread.ofPlatform().name("archive-request").daemon()::start);
  }

  private static Archive openArchive(String url) {
    try {
      return Archive.openArchive(url);
    } catch (IllegalArgumentException e) {
      throw new ApiException(400, "url: " + e.getMessage());
    }
  }
}
