package dev.surety.simulation.cluster;

/**
 * The workloads that a seed's number selects. A new workload gets seeds of its own, so that the
 * other seeds, which include the regression seeds, keep their runs.
 */
public final class SeedRanges {
  /** Ten million seeds from here erase streams, and so do their sums with the seeds below. */
  public static final long FIRST_ERASURE_SEED = 60_000_000;

  /** Ten million seeds from here trim history, and so do their sums with the other first seeds. */
  public static final long FIRST_RETENTION_SEED = 50_000_000;

  /** From here, for 10,000,000 seeds of each range, clients wait and nodes trace. */
  public static final long FIRST_WAIT_SEED = 40_000_000;

  /** From here to {@link #FIRST_BILLING_SEED}, each seed has an archive, and loses every disk. */
  public static final long FIRST_ARCHIVE_SEED = 800_000_000;

  /** From here to {@link #FIRST_RERUN_SEED}, each seed restores copies and has racing records. */
  public static final long FIRST_BILLING_SEED = 900_000_000;

  /**
   * From this seed on, runs also have imports, pauses, bulk cancellations, resubmits and reruns.
   */
  public static final long FIRST_RERUN_SEED = 1_000_000_000;

  /** From this seed on, runs also roll back a processor and then remove it. */
  public static final long FIRST_REMOVAL_SEED = 9_000_000_000L;

  /**
   * The seeds of each range above, and those from 0, send events between streams and have rollouts
   * from this offset on.
   */
  public static final long SENT_EVENT_SEED_OFFSET = 70_000_000;

  /**
   * The million seeds from this offset have a repeatable provider. It counts from 0 and from each
   * of the seeds above.
   */
  public static final long REPEATABLE_SEED_OFFSET = 22_000_000;

  /** The million seeds from here have processors whose events act through their states. */
  public static final long FIRST_INVOICING_SEED = FIRST_RERUN_SEED + 24_000_000;

  /**
   * In the second half of those, all versions take a carried amount at the same events, so the
   * operator overrides earlier_output.
   */
  public static final long FIRST_COMPATIBLE_INVOICING_SEED = FIRST_INVOICING_SEED + 500_000;

  private static final long RANGE_SEED_COUNT = 100_000_000;

  /** The second half of each 10,000,000 seeds has five nodes and replicas. */
  public static final long FIVE_REPLICA_SEED_OFFSET = 5_000_000;

  /** The million seeds from this offset send events, and deny withheld work in bulk as well. */
  public static final long BULK_DENIAL_SEED_OFFSET = 71_000_000;

  private SeedRanges() {}

  static int getReplicaCount(long seed) {
    return seed % (2 * FIVE_REPLICA_SEED_OFFSET) < FIVE_REPLICA_SEED_OFFSET ? 3 : 5;
  }

  static boolean isRepeatableSeed(long seed) {
    return isInMillion(seed, REPEATABLE_SEED_OFFSET);
  }

  static boolean isInvoicingSeed(long seed) {
    return seed / 1_000_000 * 1_000_000 == FIRST_INVOICING_SEED;
  }

  static boolean isSentEventSeed(long seed) {
    return seed % RANGE_SEED_COUNT >= SENT_EVENT_SEED_OFFSET;
  }

  static boolean isBulkDenialSeed(long seed) {
    return isInMillion(seed, BULK_DENIAL_SEED_OFFSET);
  }

  static boolean isRetentionSeed(long seed) {
    return seed % RANGE_SEED_COUNT / 10_000_000 == FIRST_RETENTION_SEED / 10_000_000;
  }

  /**
   * Each range of seeds has erasures from its seed 60,000,000 on, from 51,000,000 on beside trims,
   * and from 90,000,000 on beside sent events.
   */
  static boolean isErasureSeed(long seed) {
    long millions = seed % RANGE_SEED_COUNT / 1_000_000;
    return millions / 10 == FIRST_ERASURE_SEED / 10_000_000 || millions == 51 || millions >= 90;
  }

  /** Every range of seeds has a part with waits, kept timers and traces. */
  static boolean isWaitSeed(long seed) {
    return seed % RANGE_SEED_COUNT / 10_000_000 == FIRST_WAIT_SEED / 10_000_000;
  }

  private static boolean isInMillion(long seed, long offset) {
    return seed % RANGE_SEED_COUNT / 1_000_000 * 1_000_000 == offset;
  }
}
