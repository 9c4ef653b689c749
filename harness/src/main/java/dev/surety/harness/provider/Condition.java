package dev.surety.harness.provider;

/** A lasting state of a provider, in which a reply is easily taken for more than it proves. */
public enum Condition {
  /**
   * Every send is refused as if for its content: for a rotated signing secret, another Stripe
   * account's key, another Slack workspace's token, a GitHub token without contents:read, or a
   * Kubernetes admission policy.
   */
  MISCONFIGURED,
  /** http: a request on any route whose webhook-id was seen before is answered by an empty 200. */
  DEDUPLICATES_WEBHOOK_IDS,
  /** Stripe: payments stay processing, and refunds pending. */
  SLOW_SETTLEMENT,
  /** Stripe: refuses confirmations, and replays each refusal under its idempotency key. */
  CHARGES_DISABLED,
  /** Slack: posts a message without its metadata, with a warning. */
  DROPS_METADATA,
  /** Slack: a channel starts with a message for every 10 s of the past hour. */
  BUSY_CHANNELS,
  /** Slack: every history request is answered 429, with a Retry-After of an hour. */
  HISTORY_THROTTLED,
  /** GitHub: a bot replaces the body of each new pull request. */
  REWRITES_BODIES,
  /** GitHub: API version 2022-11-28 is answered 410. */
  API_VERSION_RETIRED,
  /** Kubernetes: the namespace enforces the restricted Pod Security Standard. */
  RESTRICTED_NAMESPACE,
  /** Kubernetes: each pod runs and is deleted before its create is answered. */
  PREEMPTS_PODS,
  /** Kubernetes: each pod is deleted before it is scheduled. */
  DELETES_PENDING_PODS,
  /** Kubernetes: each pod runs and is then removed, whatever its finalizers. */
  FORCE_DELETES_PODS
}
