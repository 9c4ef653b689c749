package dev.surety.core.reconcile;

import dev.surety.core.leader.IndexScanner;
import dev.surety.core.leader.LeaderContext;
import dev.surety.core.obligation.ObligationIndexes;
import dev.surety.core.reconcile.LaneCache.Replacement;
import dev.surety.core.state.LaneHead;
import dev.surety.core.state.StreamKeys;
import dev.surety.core.state.Table;
import dev.surety.core.store.BufferedStore;
import dev.surety.core.store.Key;
import dev.surety.protocol.OpenObligation;
import org.jspecify.annotations.Nullable;

/**
 * Finds lanes and deadlines by reading all open obligations, until {@link
 * ObligationIndexes#areComplete}.
 */
final class UnindexedScanner {
  /** Serves the requests that have waited for the election before a backlog of obligations. */
  private static final long TAKEOVER_PAGE_INTERVAL_MS = 50;

  final IndexScanner<OpenObligation> scanner;
  private final LaneLoader loader;
  private final DeadlineRunner deadlines;

  /** Only the heads from this key on replace expired lanes, so that each gets its turn. */
  private Key firstReplacingKey = Table.OPEN_OBLIGATIONS.createKey();

  private @Nullable Key firstRefusedKey;

  UnindexedScanner(LeaderContext context, LaneLoader loader, DeadlineRunner deadlines) {
    this.loader = loader;
    this.deadlines = deadlines;
    scanner =
        new IndexScanner<>(
            context,
            Table.OPEN_OBLIGATIONS,
            OpenObligation.parser(),
            TAKEOVER_PAGE_INTERVAL_MS,
            this::visitObligation);
    scanner.setPassListener(
        () -> {
          firstReplacingKey =
              firstRefusedKey != null ? firstRefusedKey : Table.OPEN_OBLIGATIONS.createKey();
          firstRefusedKey = null;
        });
  }

  private void visitObligation(BufferedStore.Entry<OpenObligation> entry) {
    String stream = StreamKeys.parseStream(entry.key());
    deadlines.checkUnindexed(stream, StreamKeys.parseOffset(entry.key()), entry.value());
    LaneHead head = LaneHead.findEntry(stream, entry.value());
    boolean mayReplace = entry.key().compareTo(firstReplacingKey) >= 0;
    if (head != null
        && !loader.tryLoad(head, mayReplace ? Replacement.EXPIRED : Replacement.NONE)) {
      scanner.requestEarlyPass();
      if (mayReplace && firstRefusedKey == null) {
        firstRefusedKey = entry.key();
      }
    }
  }
}
