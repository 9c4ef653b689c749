// The parts of /openapi.json that the console reads.

/** Null if the partitions or nodes that did not answer leave it unknown. */
export type Figure = number | null;

export interface Provider {
  name: string;
  connector: string;
  paused: boolean;
  removed: boolean;
  account_count: number;
  paused_accounts: string[];
  misconfigured_accounts: string[];
  limit: { rate: string | null; per_second: number | null };
  effective_limit_per_second: number | null;
  breaker_state: 'closed' | 'open' | null;
  failing_target_count: Figure;
  refused_count: Figure;
  outdated_settings_count: Figure;
  retry_after_ms: Figure;
  unanswered_count: Figure;
  awaiting_credentials_count: Figure;
  credentials_error: string | null;
  failing_cleanup_count: Figure;
  oldest_open_age_ms: Figure;
  complete: boolean;
  calls_per_second: Figure;
  drain_seconds: number | null;
  open_count: Figure;
  in_doubt_count: Figure;
  outcome_unknown_count: Figure;
  withheld_count: Figure;
  fulfilled_count: Figure;
  expired_count: Figure;
  failed_count: Figure;
}

export type ObligationCounts = Pick<
  Provider,
  | 'name'
  | 'complete'
  | 'open_count'
  | 'oldest_open_age_ms'
  | 'outcome_unknown_count'
  | 'fulfilled_count'
  | 'failed_count'
>;

export interface Token {
  name: string;
  scopes: string[];
  stream_prefix: string | null;
}

export interface Providers {
  providers: Provider[];
  sent_events: ObligationCounts;
  complete: boolean;
}

export interface Cluster {
  node_id: string;
  awaits_disk_confirmation: boolean;
  /** Absent in the reply of a node of release 0.3.0. */
  archive?: {
    state: string;
    url: string | null;
    exact_from: string | null;
    awaits_confirmation: boolean;
    test_copy: boolean;
    groups: { lag_ms: number | null }[];
    errors: { node: string; message: string }[];
  };
  nodes: {
    id: string;
    url: string | null;
    zone: string | null;
    state: string;
    reachable: boolean;
    ready: boolean;
    not_ready_reason: string | null;
    sick_reason: string | null;
    disk_full: boolean | null;
    leader_count: Figure;
    replica_count: number;
    stored_bytes: Figure;
    clock_offset_ms: number | null;
    clock_uncertainty_ms: number | null;
    clock_outlier: boolean | null;
  }[];
  partitions: { available: boolean; replicas: { node: string; damage: string | null }[] }[];
  replica_count?: number;
  warnings?: string[];
  zones?: {
    name: string;
    nodes: string[];
    reachable_node_count: number;
    replica_count: number;
    leader_count: Figure;
    majority_group_count: number;
  }[];
  workers: { id: string }[];
  workers_complete?: boolean;
  processors: {
    id: string;
    version: number;
    state: string;
    worker_count: Figure;
    lag_ms: Figure;
    rollout?: Rollout | null;
  }[];
  behind_host_count: Figure;
  parked_host_count: Figure;
  withheld_count: Figure;
  denied_count: Figure;
  unconfirmed_timer_count: Figure;
  complete: boolean;
}

export interface VersionFigures {
  version: number;
  worker_count: Figure;
  event_count: Figure;
  failure_count: Figure;
  park_count: Figure;
  lost_delivery_count: Figure;
  fulfilled_count: Figure;
  expired_count: Figure;
  failed_count: Figure;
  unknown_count: Figure;
}

export interface Rollout {
  version: number;
  percent: number;
  standby_reason: string | null;
  versions: VersionFigures[];
}

export interface Outcome {
  outcome: 'fulfilled' | 'expired' | 'failed' | null;
  result?: unknown;
  abridged_result?: unknown;
  code?: string;
  late?: boolean;
  cause?: string;
  reason?: string;
  message?: string;
  operator?: string;
}

export interface Obligation extends Outcome {
  obligation_id: string;
  stream: string;
  offset: number;
  provider: string;
  target: string;
  account: string | null;
  payload: unknown;
  idempotency_key: string;
  operation?: string | null;
  processor: string;
  source_offset: number;
  recorded_at: string;
  expires_at: string | null;
  settled_at: string | null;
  resubmitted_from: string | null;
  resubmitted_as: string | null;
  in_doubt: boolean;
  accepted: boolean;
  withdrawn: string | null;
  waiting_reason: string | null;
  waiting_detail: string | null;
  blocked_by: string | null;
  attempt_count: number;
  attempts: { number: number; node: string; started_at: string; open: boolean }[];
  evidence: { time: string; call: string; kind: string; attempt: number | null; message: string | null }[];
  notes: (Outcome & { time: string })[];
  decisions: { time: string; action: string; operator: string; comment: string | null }[];
  finding?: (Outcome & { time: string }) | null;
  accepts_finding: boolean;
  needs_attention?: boolean;
  entry?: 'outcome' | 'finding';
  replaced_by_rerun: boolean;
  withheld: boolean;
  requires_denial: boolean;
}

export interface OutcomePage {
  outcomes: Obligation[];
  cursor: string;
  caught_up: boolean;
}

export interface AccountPage {
  accounts: { name: string; paused: boolean; limit: { rate: string | null; concurrency: number | null } }[];
  next_page_token: string | null;
}

export interface StreamPage {
  streams: { stream: string; record_count: number; open_obligation_count: number }[];
  next_page_token: string | null;
}

export interface ObligationPage {
  obligations: Obligation[];
  next_page_token: string | null;
}

export interface Failure {
  failure_id: string;
  reason: string;
  event_offset: number;
  parked: boolean;
  auto_retry: boolean;
  error: string;
}

export interface FailurePage {
  failures: (Failure & { stream: string; processor: string })[];
  next_page_token: string | null;
}

export interface TimerPage {
  timers: { processor: string; name: string; due_at: string; unconfirmed: boolean; data: unknown }[];
  next_page_token: string | null;
}

export interface Stream {
  first_offset: number;
  trim_blocker: string | null;
  next_offset: number;
  discarded_timer_count?: number;
  overdue_timer_count?: number;
  open_obligation_count: number;
  processors: {
    id: string;
    cursor: number;
    lag: number;
    waiting_reason: string | null;
    waiting_detail: string | null;
    failure: Failure | null;
  }[];
}

export interface StreamRecord {
  offset: number;
  committed_at: string;
  event: { id: string; type: string; source?: string; sourcestream?: string; data?: unknown; data_base64?: string };
}

export interface RecordPage {
  records: StreamRecord[];
  next_offset: number;
  end_offset: number;
}

declare global {
  interface JSON {
    rawJSON?: (text: string) => unknown;
  }
}

export interface Erasure {
  erasure_id: string;
  erased_at: string;
  operator: string;
  state: string;
  record_count: number;
  pending_nodes: string[];
  archive_state: string;
  archive_expires_at: string | null;
}

export interface UsageRates {
  events_per_second: number;
  bytes_per_second: number;
  processing_seconds_per_second: number;
  calls_per_second: number;
}

export interface Usage {
  streams: (UsageRates & { stream: string })[];
  total: UsageRates | null;
  complete: boolean;
}

export interface RetentionPeriods {
  retention_seconds: number | null;
  deduplication_seconds: number | null;
}

export interface Retention {
  rules: (RetentionPeriods & { prefix: string })[];
  pending_partition_count: number;
  trimmed_record_count: number;
  blocked_stream_count: number;
  complete: boolean;
}

export interface Storage {
  prefixes: (RetentionPeriods & {
    prefix: string;
    stream_count: number;
    record_count: number;
    estimated_bytes: number;
  })[];
  complete: boolean;
}
