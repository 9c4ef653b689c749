package dev.surety.protocol;

/**
 * A change of how replicated commands are applied, with the feature version that introduced it. A
 * stored log can have entries of any earlier version, so the code for both sides of a rule stays.
 */
public enum Rule {
  // Streams.

  /** An append is rejected if the stored events that it repeats are far larger than its own. */
  BOUNDED_REPEATS(2),
  /** An emitted event records the appended event from which it descends. */
  EMIT_ROOTS(2),
  /** A change of the retention rules is dated, and deleted outcomes are bounded by prefix. */
  DELETED_OUTCOME_BOUNDS(4),
  /** Events can have encoded attributes. */
  ENCODED_ATTRIBUTES(2),
  /** A stream can be erased. */
  ERASURES(3),
  /** An emitted event inherits its source's tracestate. */
  INHERITED_TRACESTATE(2),
  /** A head has a filter of the stream's lanes. */
  LANE_FILTERS(3),
  /** A new stream's head has its greatest event id. */
  MAX_EVENT_IDS(3),
  /** An expired obligation that stays for a recent outcome is reported as a blocker. */
  RECENT_OUTCOME_BLOCKERS(4),
  /** A processor can send an event to another stream. */
  SENT_EVENTS(3),
  /** Retention rules delete settled history. */
  RETENTION(3),
  /** A large payload is stored apart from its record. */
  SEPARATE_PAYLOADS(2),
  /** Timers, outcomes and notes inherit their source's trace context. */
  TRACE_CONTEXTS(3),

  // Processors.

  /** An event type that a deploy adds causes no first run of an earlier event in a backlog. */
  ADDED_TYPES(4),
  /** The metadata lists builds in the order of their first connection. */
  BUILD_ORDER(2),
  /** Timers, failures and checkpoints name builds by id, and no build is newer than another. */
  BUILD_IDS(3),
  /**
   * Code declares whether a state is migrated or rebuilt, which each stream decides by itself. A
   * missed rollback hands over the records of an absence.
   */
  DECLARED_STATE_CHANGES(3),
  /** A rebuild that drops keys or fields under an unchanged state version parks other builds. */
  DROPPED_FIELDS(4),
  /** A checkpoint with many inline entries keeps them encoded. */
  ENCODED_INLINE_STATE(4),
  /** A failure has an id and a reason, and a decision about a rebuild must name the id. */
  FAILURE_IDS(3),
  /** The timers of an imported event are set, or else listed as discarded. */
  IMPORTED_TIMERS(3),
  /** A record of undeclared events says how many were imported. */
  IMPORTED_EVENT_COUNTS(2),
  /**
   * A rerun is refused after a later output, and records the output that it discards. No processor
   * gets an outcome that was replaced before its turn, or that a running rerun may replace.
   */
  LATER_OUTPUTS(4),
  /** Every import lists its overdue timers, also one that keeps no timers. */
  OVERDUE_IMPORTED_TIMERS(4),
  /** A parked event is retried unless it endangers its worker, and keeps the time of its park. */
  PARKED_RETRIES(3),
  /** A delivery from before a pause commits nothing after the resume. */
  PAUSE_COUNTS(4),
  /** An operator can bound the start offset that unversioned entries did not store. */
  REGISTRATION_BOUNDS(2),
  /** The skip of a processed event needs the failure's id, and lasts for one rebuild. */
  REPLAY_SKIPS(4),
  /** Reruns have request ids, scan supersede keys and track indirect outputs. */
  RERUN_TRACKING(2),
  /**
   * Only a repeated abort or promotion succeeds without a rollout. An aborted version neither fails
   * nor resets, a canary's parks can be decided, and a rollback can be registered during a rollout.
   */
  ROLLOUT_CHECKS(4),
  /** A version can run on a share of the streams before it is registered. */
  ROLLOUTS(3),
  /** The event types of a rolled-back version stay pending. */
  ROLLED_BACK_TYPES(2),
  /** A checkpoint lists its first spilled values, and a commit can change them by splices. */
  STATE_SPLICES(3),
  /** Checkpoints and state entries record the code that wrote them. */
  STATE_WRITERS(2),
  /** A timer records the code that set it. */
  TIMER_ORIGINS(2),

  // Obligations.

  /** An abort can end the doubt after a closed key window or an inconclusive reply. */
  ABORT_AS_PROOF(2),
  /** A proof of absence can fail an obligation whose sends never take effect. */
  BOUNDED_RETRIES(4),
  /** An obligation records that its attempts refuse nested payload values that they cannot send. */
  CHECKED_NESTED_FIELDS(4),
  /** An obligation records that its attempts refuse unknown payload fields. */
  CHECKED_PAYLOADS(3),
  /** A cleanup also waits for the time for which the network can delay an unanswered request. */
  CLEANUP_MARGIN(4),
  /**
   * A rejection can have a code and concern only its attempt, and a result may have up to 1 MiB.
   */
  DETAILED_OUTCOMES(3),
  /** An operator's decision holds the lane while an open attempt can overtake the next effect. */
  HOLD_AFTER_DECISION(4),
  /** A repeatable provider's rejection of an attempt does not end the repeats of a later one. */
  LATE_REJECTIONS(4),
  /** Lane heads and deadlines are indexed. */
  OBLIGATION_INDEXES(3),
  /**
   * An overdue or cancelled doubt that may not be resent is final once its attempts have lapsed.
   */
  OVERDUE_FINAL_DOUBTS(4),
  /** A provider can be repeatable, and can have operations and a resolver of credentials. */
  REST_PROVIDERS(3),
  /** A provider stores success and lookup_retention. */
  REPLY_DECLARATIONS(3),
  /** An obligation has digests of the secrets that its attempts have sent. */
  SECRET_DIGESTS(4),
  /** An obligation, its outcome and its notes name the source event. */
  SOURCE_EVENTS(3),
  /** A fulfilment by a reply that reports only a state holds the lane until its attempts lapse. */
  STATE_REPLIES(4),
  /** An obligation records that only a 2xx that proves nothing has accepted it. */
  UNCONFIRMED_ACCEPTANCE(4),
  /** An unconfirmed send that a lookup does not find is repeated within its key window. */
  UNCONFIRMED_RESENDS(3),
  /** A pending reply restarts the watch of a doubt also after a clock has stepped back. */
  WATCH_AFTER_CLOCK_STEP(3),
  /** A prepared handle that was never sent is aborted. */
  ABORT_OF_ABANDONED_HANDLES(2),
  /** An attempt records its call timeout and the time before which there was no effect. */
  ATTEMPT_BOUNDS(2),
  /** A cancel or supersede that is too late applies once no effect is possible. */
  DEFERRED_WITHDRAWAL(2),
  /** A doubt that no call can end becomes outcome_unknown at once. */
  FINAL_DOUBTS(2),
  /** An unknown outcome records until when the provider reported the work as pending. */
  PENDING_OUTCOMES(4),
  /** The last pending reply is retained, and restarts the watch of a doubt. */
  PENDING_REPLIES(2),
  /** Corrections of a provider's definition reach the obligations that pinned an older one. */
  PINNED_CORRECTIONS(2),
  /** A handle that was prepared with replaced settings is discarded. */
  PREPARED_SETTINGS(2),

  // Operators' commands.

  /** An operator may deny an effect that the last lookup found absent. */
  CONFIRMED_ABSENCE(2),
  /** Only a dismissal, and no second outcome_unknown, takes an unknown outcome off the list. */
  DISMISSALS(3),
  /**
   * The outcome of a copy or rerun descends from its original, and withheld work keeps its
   * deadline.
   */
  RESTORED_COPIES(4),
  /** A note identifies its obligation, says what it changes, and enters the outcome feed. */
  REPORTED_FINDINGS(3),
  /** A resubmit and a finding consider every copy of an obligation. */
  RESUBMIT_CHAINS(2),

  // Providers.

  /** The metadata records what each node's file states, and who set each account and provider. */
  CONFIGURATION_ORIGINS(3),
  /** A partition stores account tables by chunk, and the history of a large change by bucket. */
  ACCOUNT_CHUNKS(4),
  /** Accounts are in tables. A partition is sent their changes, and stores each under its key. */
  ACCOUNT_TABLES(3),

  // Recoveries.

  /** A withdrawal records its entry, which the archive must have before an abort is sent. */
  ARCHIVED_ABORTS(4),
  /** Reads of a fulfilled outcome wait for the archive too. */
  ARCHIVED_FULFILMENTS(4),
  /** A partition records the fingerprints of each account's secrets. */
  CREDENTIAL_HISTORY(2),
  /**
   * A sender records its last delivered events, and lists those that a recovery took from their
   * target.
   */
  CHECKED_SENT_EVENTS(4),
  /** After a recovery, an operator names the processors whose registration it may have lost. */
  CONFIRMED_DEPLOYS(4),
  /** A partition records that its leaders use a longer upload lease, because the store is slow. */
  LONG_UPLOAD_LEASES(4),
  /** The barrier of a disabled archive can stay until its store has the mark of that. */
  MARKED_DISABLES(4),
  /** The metadata records the recovery after which a provider was last resumed. */
  RECORDED_RESUME(2),
  /**
   * The metadata records a stall of the archive, and an unproved start that preceded every
   * provider.
   */
  RECORDED_STALLS(4),
  /** A partition records the provider and processor versions from which a recovery continued. */
  RECOVERED_VERSIONS(2),
  /** A start after which most disks of a partition may be old images is recorded. */
  UNPROVED_STARTS(3),
  /** Work from before a recovery has bounds on when a lost history may have sent it. */
  RECOVERY_BOUNDS(2),
  /**
   * Timers and lanes record what a bulk decision must omit, and an operator can cancel withheld
   * work.
   */
  WITHHELD_DECISIONS(4),
  /** Other work or an operator's decision ends the delay of a long chain of withheld work. */
  WITHHELD_LOOPS(4),
  /** Work from before a recovery that lost history is never sent. Replaces the rules above. */
  WITHHELD_WORK(3),
  /** The metadata has the archive's settings, and a cluster can be created from an archive. */
  ARCHIVE_SETTINGS(3),

  // Tokens and the cluster.

  /** A rotation keeps the grace period of earlier secrets. */
  EARLIER_TOKEN_SECRETS(2),
  /** The metadata has the number of replicas of each group. */
  REPLICA_COUNT(3),
  /** A command can forbid sending a secret to a new URL. */
  SECRET_URL_CHECK(2),
  /** A configuration cannot give a secret to a URL that it does not state. */
  STATED_SECRET_URLS(4),
  /** A recovery suspends scoped tokens until an operator confirms them. */
  TOKEN_CONFIRMATION(2),
  /** A new cluster starts at its members' common feature version. */
  VERSION_AT_CREATION(2);

  private final int featureVersion;

  Rule(int featureVersion) {
    this.featureVersion = featureVersion;
  }

  /** Whether an entry or a cluster with {@code version} follows this rule. */
  public boolean holdsAt(int version) {
    return version >= featureVersion;
  }
}
