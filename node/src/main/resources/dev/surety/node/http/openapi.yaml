# Served as /openapi.json. The tests check every route and every response against it.
openapi: 3.1.0
info:
  title: Surety
  version: "1"
  description: |
    Event streams whose processors cause side effects exactly once. Any node serves any stream.

    Stream names are compared byte by byte, and + in a path is a plus sign. Browsers and some proxies rewrite the names
    . and .. even when they are encoded.

    A request line may have 16 KiB and the headers 64 KiB. A request with over 100 headers can get 429. A connection is
    closed after 10 idle minutes. With the default heap, a node holds 96 MiB of requests and up to 216 MiB of pages, and
    the tokens of one stream prefix get three quarters of each. Past that share of unread output, a page of 128 KiB or
    more gets 429, and otherwise the connection is closed. Each partition serves two reads of over 32 KiB at once.
security: [{token: []}]
components:
  securitySchemes:
    token:
      type: http
      scheme: bearer
      description: Each operation names its scope in x-scope. The admin scope includes the others.
  responses:
    Problem:
      description: A refusal or failure. After a 503 an append may be stored; repeat it with the same ids.
      headers:
        Retry-After: {description: Seconds; sent with 429 and 503, schema: {type: integer}}
      content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
    Health: {description: Healthy, content: {application/json: {schema: {type: object, required: [status], properties: {status: {enum: [live, serving, ready]}}}}}}
    Processor:
      description: The processor, once every partition has committed the change
      content: {application/json: {schema: {type: object, required: [id, state], properties: {id: {type: string}, state: {enum: [active, paused, removed]}, aborted_version: {type: integer, description: Only for an abort}}}}}
    BulkPage:
      description: |
        The items of one page. Repeat the request with next_page_token until that is null. A page with a 4xx has changed
        nothing. After a change of leader, the items can be incomplete. A repeated skip also skips the events that have
        parked since, unless both have the same until. A rerun gets 409 if another version is registered between its
        pages.
      content:
        application/json:
          schema:
            type: object
            required: [items, next_page_token]
            properties:
              items:
                type: array
                items:
                  type: object
                  required: [stream, offset, obligation_id, refusal]
                  properties:
                    stream: {type: string}
                    offset: {type: integer}
                    obligation_id: {type: [string, "null"]}
                    refusal:
                      enum: [too_late, already_withdrawn, changed, needs_reason, not_allowed, open, fulfilled, unproven, superseded, followed_up, earlier_output, later_output, behind, replaced, already_rerun, undeclared_timer, newer_timer, trimmed, predates_upgrade, predates_restore, may_precede_registration, too_early, not_listed, rescheduled, overdue, withdrawn, behind_earlier, overtaken, unknown_provider, null]
                      description: |
                        Why the item was left out. The manual's guides to bad deploys and recovery explain the others.

                        - too_late: a request may have reached a provider that cannot prove absence.
                        - already_withdrawn: it only waits for the provider's proof.
                        - changed: it changed during the request. Repeat the request to see how.
                        - needs_reason: the action would decide about a rebuild or skip a replay, so select the stream by its reason.
                        - not_allowed: the action does not apply to this reason or this code.
                        - replaced: the event is the outcome of an obligation that a rerun has replaced.
                        - already_rerun: this version has already run the event again.
                        - undeclared_timer: the event is a timer that the registered timerNames do not match.
                        - newer_timer: before feature version 3, the event is a timer that a rolled-back version has set.
                        - predates_upgrade: the event may have had an effect through a later event of its stream that was
                          emitted before feature version 4, or a timer that was set before feature version 2.
                        - predates_restore: deny each of the event's obligations first. An event without one cannot be
                          rerun.
                        - may_precede_registration: release 0.1.0 stored the event, possibly before a LATEST processor
                          was registered. Decide that at the parked stream, and request the rerun again.
              next_page_token: {type: [string, "null"]}
    TimerPage:
      description: The timers of one page. Repeat the request with next_page_token until that is null
      content:
        application/json:
          schema:
            type: object
            required: [items, next_page_token]
            properties:
              items:
                type: array
                items:
                  type: object
                  required: [stream, processor, name, due_at, refusal]
                  properties:
                    stream: {type: string}
                    processor: {type: string}
                    name: {type: string}
                    due_at: {type: [string, "null"], format: date-time}
                    refusal: {enum: [changed, rescheduled, overdue, behind, pending, null]}
              next_page_token: {type: [string, "null"]}
    TimerListing:
      description: One page
      content:
        application/json:
          schema:
            type: object
            required: [timers, next_page_token]
            properties:
              timers:
                type: array
                items:
                  type: object
                  required: [stream, processor, name, due_at, state, source_offset, unconfirmed, data]
                  properties:
                    stream: {type: string}
                    processor: {type: string}
                    name: {type: string}
                    due_at: {type: string, format: date-time}
                    state: {enum: [pending, discarded, overdue], description: An import has not set the last two}
                    source_offset: {type: [integer, "null"], description: Of the event that set it}
                    unconfirmed: {type: boolean, description: "It predates a recovery that lost history, so its obligations would be withheld"}
                    data: {}
              next_page_token: {type: [string, "null"]}
    ConfirmationPage:
      description: Always an empty last page
      content:
        application/json:
          schema:
            type: object
            required: [unreadable_accounts, next_page_token]
            properties:
              unreadable_accounts: {type: array, items: {type: string}}
              next_page_token: {type: [string, "null"]}
    Obligation: {description: The obligation, content: {application/json: {schema: {$ref: "#/components/schemas/Obligation"}}}}
    ObligationPage:
      description: One page, which may be short or empty before the end
      content:
        application/json:
          schema:
            type: object
            required: [obligations, next_page_token]
            properties:
              obligations: {type: array, items: {$ref: "#/components/schemas/Obligation"}}
              next_page_token: {type: [string, "null"]}
    Stream: {description: The stream, content: {application/json: {schema: {$ref: "#/components/schemas/Stream"}}}}
    Provider: {description: The provider after the change, content: {application/json: {schema: {$ref: "#/components/schemas/Provider"}}}}
    Providers:
      description: Every provider
      content:
        application/json:
          schema:
            type: object
            required: [providers]
            properties:
              providers: {type: array, items: {$ref: "#/components/schemas/Provider"}}
              sent_events: {type: object, additionalProperties: true, description: "The built-in provider surety.streams: a Provider's name, obligation counts, oldest_open_age_ms and complete"}
              complete: {type: boolean, description: Every partition answered and has read its indexes}
    Members:
      description: The members after the change
      content: {application/json: {schema: {type: object, required: [members], properties: {members: {type: array, items: {$ref: "#/components/schemas/Node"}}}}}}
    Token: {description: The token with its secret, content: {application/json: {schema: {$ref: "#/components/schemas/Token"}}}}
    Tokens:
      description: Every scoped token
      content: {application/json: {schema: {type: object, required: [tokens], properties: {tokens: {type: array, items: {$ref: "#/components/schemas/Token"}}}}}}
  parameters:
    stream: {name: stream, in: path, required: true, description: 1 to 1024 bytes of UTF-8, schema: {type: string}}
    obligation: {name: obligation, in: path, required: true, schema: {type: string}}
    processor: {name: processor, in: path, required: true, schema: {type: string}}
    provider: {name: provider, in: path, required: true, schema: {type: string}}
    account: {name: account, in: path, required: true, schema: {type: string}}
    member: {name: member, in: path, required: true, schema: {type: string}}
    name: {name: name, in: path, required: true, schema: {type: string}}
    state: {name: state, in: query, description: settled and all need a stream, schema: {enum: [open, in_doubt, outcome_unknown, withheld, denied, settled, all], default: open}}
    provider_filter: {name: provider, in: query, schema: {type: string}}
    processor_filter: {name: processor, in: query, schema: {type: string}}
    stream_filter: {name: stream, in: query, description: Only this stream, schema: {type: string}}
    reason: {name: reason, in: query, description: "Selects parked streams. A decision about a rebuild requires it", schema: {$ref: "#/components/schemas/FailureReason"}}
    version: {name: version, in: query, description: The processor version that recorded the obligation or failed, schema: {type: integer, minimum: 0}}
    since: {name: since, in: query, description: When the obligation or event or failure was committed. An RFC 3339 timestamp or a date in UTC, schema: {type: string}}
    until: {name: until, in: query, description: Exclusive, schema: {type: string}}
    dry_run: {name: dry_run, in: query, description: Lists the items and changes nothing, schema: {type: boolean, default: false}}
    prefix: {name: prefix, in: query, description: Only streams whose name starts with this text, schema: {type: string}}
    limit: {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 10000, default: 100}}
    page_token: {name: page_token, in: query, description: The previous page's next_page_token, schema: {type: string}}
  requestBodies:
    Comment:
      content: {application/json: {schema: {type: object, properties: {comment: {type: string, maxLength: 4096}}}}}
    ParkedEvent:
      required: true
      content: {application/json: {schema: {type: object, required: [event_offset], properties: {event_offset: {type: integer}, failure_id: {type: string, description: "Refuses the request for another failure. A decision about a rebuild requires it"}, comment: {type: string, maxLength: 4096}}}}}
  schemas:
    Time: {type: [string, "null"], format: date-time}
    Strings: {type: array, items: {type: string}}
    Problem:
      type: object
      required: [type, title, status, detail]
      properties:
        type: {type: string}
        title: {type: string}
        status: {type: integer}
        detail: {type: string}
        field: {type: string}
        limit: {type: integer}
        next_offset: {type: integer, description: With 412. The first event that the state lacks}
    Erasure:
      type: object
      required: [erasure_id, erased_at, operator, partition, state, record_count, deleted_key_count, pending_nodes, archive_state, archive_expires_at]
      properties:
        erasure_id: {type: string, description: A hash of the stream's name}
        erased_at: {$ref: "#/components/schemas/Time"}
        operator: {type: string}
        partition: {type: integer}
        state: {enum: [deleting, purging, complete]}
        record_count: {type: integer}
        deleted_key_count: {type: integer}
        pending_nodes: {$ref: "#/components/schemas/Strings"}
        archive_state: {enum: [none, unrecorded, retained, removed]}
        archive_expires_at: {$ref: "#/components/schemas/Time"}
    Event:
      type: object
      description: A CloudEvent. As plain application/json, specversion and source are optional.
      required: [id, type]
      properties:
        specversion: {const: "1.0"}
        id: {type: string}
        source: {type: string}
        type: {type: string}
        subject: {type: string}
        time: {type: string, format: date-time}
        dataschema: {type: string}
        datacontenttype: {type: string}
        data: {}
        data_base64: {type: string}
      additionalProperties: {type: [string, integer, boolean, "null"]}
    Events: {type: array, maxItems: 10000, items: {$ref: "#/components/schemas/Event"}}
    Record:
      type: object
      required: [offset, committed_at, event]
      properties:
        offset: {type: integer}
        committed_at: {$ref: "#/components/schemas/Time"}
        event: {$ref: "#/components/schemas/Event"}
    FailureReason:
      enum: [event_failed, undeclared_type, undeclared_timer, lower_state_version, higher_state_version, unfinished_rebuild, state_rebuilt, registration_unknown, rerun_unsupported, history_trimmed]
    Failure:
      type: [object, "null"]
      required: [failure_id, reason, event_offset, parked, error]
      properties:
        stream: {type: string, description: Only in /v1/failures}
        processor: {type: string, description: Only in /v1/failures}
        event_offset: {type: integer}
        failure_id: {type: string, description: "Changes with the offset, the reason or the version"}
        reason: {$ref: "#/components/schemas/FailureReason"}
        failed_build_ids: {type: array, items: {type: string}, description: Any other build tries again}
        parked: {type: boolean}
        replay: {type: boolean, description: "A rebuild has failed at an event that was already processed, so a skip needs failure_id"}
        auto_retry: {type: boolean, description: Whether the event is tried again without an operator or another build}
        failure_count: {type: integer}
        error: {type: string}
        time: {$ref: "#/components/schemas/Time"}
        processor_version: {type: integer}
    Stream:
      type: object
      required: [stream, first_offset, next_offset, trim_blocker, open_obligation_count, processors]
      properties:
        stream: {type: string}
        first_offset: {type: integer, description: The earlier records are trimmed}
        trim_blocker: {enum: [processor, open_obligation, operator_decision, cleanup, recent_outcome, null], description: What kept the first record beyond the retention at the last check}
        next_offset: {type: integer}
        open_obligation_count: {type: integer}
        discarded_timer_count: {type: integer, description: Future timers of events that were imported without keep_timers}
        overdue_timer_count: {type: integer, description: Timers that were due before their import}
        processors:
          type: array
          items:
            type: object
            required: [id, cursor, behind, lag, failure]
            properties:
              id: {type: string}
              cursor: {type: integer}
              behind: {type: boolean}
              waiting_reason: {enum: [unconfirmed_restore, removed, paused, parked, rerun, no_worker, standby, worker_unavailable, retry_backoff, queued, processing, null], description: Why it is behind}
              waiting_detail: {type: [string, "null"], description: The reason as a sentence}
              lag: {type: integer, description: Records up to the last event that it has to see}
              state_bytes: {type: integer}
              state_version: {type: integer, description: Of the stored state}
              failure: {$ref: "#/components/schemas/Failure"}
    Note:
      type: object
      description: What was learned after the outcome
      required: [time, outcome]
      properties:
        time: {$ref: "#/components/schemas/Time"}
        outcome: {enum: [fulfilled, expired, failed]}
        result: {}
        result_abridged: {type: boolean, description: "Present and true, in place of result, if the provider's result could not be stored whole"}
        abridged_result: {type: object, description: "With result_abridged: the result's short top-level fields"}
        late: {type: boolean}
        cause: {type: string}
        reason: {type: string}
        code: {type: string}
        message: {type: string}
        operator: {type: string}
    Obligation:
      type: object
      required: [obligation_id, stream, offset, state, provider, target, payload, idempotency_key, in_doubt, waiting_reason, attempts, evidence, outcome]
      properties:
        obligation_id: {type: string}
        stream: {type: string}
        offset: {type: integer}
        state: {enum: [open, settled]}
        provider: {type: string}
        target: {type: string}
        account: {type: [string, "null"]}
        payload: {}
        idempotency_key: {type: string}
        processor: {type: string}
        processor_version: {type: integer, description: Absent if an older release recorded the obligation}
        rerun: {const: true, description: A rerun of its event recorded it}
        source_offset: {type: integer}
        source_event_id: {type: [string, "null"], description: Null if release 0.3.0 recorded the obligation}
        tag: {type: [string, "null"]}
        supersede_key: {type: [string, "null"]}
        operation: {type: [string, "null"]}
        traceparent: {type: [string, "null"]}
        recorded_at: {$ref: "#/components/schemas/Time"}
        not_before: {$ref: "#/components/schemas/Time"}
        expires_at: {$ref: "#/components/schemas/Time"}
        resubmitted_from: {type: [string, "null"]}
        resubmitted_as: {type: [string, "null"]}
        in_doubt: {type: boolean}
        accepted: {type: boolean, description: The provider answered pending}
        outdated_settings: {type: boolean, description: "It is pinned to settings that are no longer current, and its last call failed or its provider is paused"}
        pinned_settings_id: {type: [string, "null"], description: "If it is pinned to settings that are no longer current: equal for obligations whose repin replaces the same settings and secrets"}
        account_changed: {type: boolean, description: The resolver reports another account_id than it is pinned to}
        withdrawn: {type: [string, "null"], description: The cause for which an open obligation was withdrawn}
        waiting_reason:
          enum: [behind_earlier_obligation, not_before, rate_limit, concurrency_limit, paused, circuit_open, misconfigured,
                 throttled, call_in_flight, retry_backoff, accepted, in_doubt, refused, outdated_settings, archive, credentials, earlier_request, withheld, ready, none, null]
          description: |
            What an open obligation waits for.

            - behind_earlier_obligation: blocked_by, which has the same stream, provider and target.
            - earlier_request: an unanswered request of blocked_by to lapse.
            - not_before: its not-before time.
            - archive: the upload that has to precede its request.
            - credentials: its account's token from the resolver.
            - rate_limit, concurrency_limit: a permit, or memory for the call.
            - refused: the cause of a refusal to be corrected.
            - outdated_settings: an operator to repin it.
            - throttled: the provider's Retry-After time.
            - paused: an operator to resume the provider or account.
            - circuit_open, misconfigured: a probe to succeed.
            - call_in_flight, retry_backoff, ready: the current or the next call.
            - accepted: the result of a request that the provider is working on.
            - withheld: its lookup or its outcome_unknown, after a restore.
            - in_doubt: proof of whether a request took effect, or an operator.
        waiting_detail: {type: [string, "null"], description: The reason as a sentence}
        blocked_by: {type: [string, "null"], description: The head of its lane}
        attempt_count: {type: integer}
        attempts:
          type: array
          description: Every open attempt, and the latest closed ones
          items:
            type: object
            properties:
              number: {type: integer}
              node: {type: string}
              started_at: {$ref: "#/components/schemas/Time"}
              not_after: {$ref: "#/components/schemas/Time"}
              open: {type: boolean, description: Its request may have taken effect}
              call_closed: {type: boolean, description: Its sender will write nothing more}
        evidence:
          type: array
          items:
            type: object
            properties:
              time: {$ref: "#/components/schemas/Time"}
              call: {enum: [send, prepare, lookup, abort]}
              kind: {type: string}
              attempt: {type: [integer, "null"]}
              message: {type: [string, "null"]}
              handle: {type: [string, "null"]}
              retry_after_ms: {type: [integer, "null"]}
        settled_at: {$ref: "#/components/schemas/Time"}
        outcome: {enum: [fulfilled, expired, failed, null]}
        result: {}
        result_abridged: {type: boolean, description: "Present and true, in place of result, if the provider's result could not be stored whole"}
        abridged_result: {type: object, description: "With result_abridged: the result's short top-level fields"}
        late: {type: boolean}
        cause: {enum: [deadline, cancelled, superseded]}
        reason: {enum: [declined, invalid, outcome_unknown]}
        code: {type: string, description: "The provider's code for a decline, if it gave one"}
        message: {type: string}
        operator: {type: string}
        notes: {type: array, items: {$ref: "#/components/schemas/Note"}}
        finding: {oneOf: [{$ref: "#/components/schemas/Note"}, {type: "null"}], description: The last note that resolved an unknown outcome or corrected an operator}
        needs_attention: {type: boolean, description: "It is listed under outcome_unknown, withheld or denied, so it can be dismissed"}
        entry: {enum: [outcome, finding], description: Only in the outcome feed. A finding repeats the obligation}
        accepts_finding: {type: boolean, description: It is settled and resolving it adds a note}
        withheld: {type: boolean, description: "It predates a recovery that lost history, so it was not sent since, and its copy keeps its key"}
        requires_denial: {type: boolean, description: It can be resubmitted or rerun only after a resolve that denies its effect}
        replaced_by_rerun: {type: boolean, description: A rerun of its event has replaced it and it cannot be resubmitted}
        decisions:
          type: array
          items:
            type: object
            properties:
              time: {$ref: "#/components/schemas/Time"}
              action: {type: string}
              operator: {type: string}
              comment: {type: [string, "null"]}
    Usage:
      type: object
      required: [events_per_second, bytes_per_second, processing_seconds_per_second, calls_per_second]
      properties:
        stream: {type: string, description: Absent in the total}
        events_per_second: {type: number, description: Appended events}
        bytes_per_second: {type: number, description: Their size}
        processing_seconds_per_second: {type: number, description: The time from each delivery to its result}
        calls_per_second: {type: number, description: Provider calls}
    Limit:
      type: object
      properties:
        rate: {type: [string, "null"], examples: [200/s]}
        per_second: {type: [number, "null"]}
        concurrency: {type: [integer, "null"]}
    LimitChange:
      type: object
      description: An absent field keeps its value
      properties:
        rate: {type: string, examples: [200/s, 80/m, unlimited]}
        concurrency: {oneOf: [{type: integer, minimum: 1}, {const: unlimited}]}
    Provider:
      type: object
      description: Only GET /v1/providers has the counts and the scheduling state.
      required: [name, connector, paused, limit, contract]
      properties:
        name: {type: string}
        connector: {type: string}
        version: {type: integer}
        paused: {type: boolean}
        paused_accounts: {$ref: "#/components/schemas/Strings"}
        account_count: {type: integer}
        accounts: {type: [array, "null"], items: {type: string}, description: "Null if there are over 1,000. listAccounts lists any number"}
        removed: {type: boolean}
        limit: {$ref: "#/components/schemas/Limit"}
        account_limit: {$ref: "#/components/schemas/Limit"}
        target_limit: {$ref: "#/components/schemas/Limit"}
        call_timeout_ms: {type: integer}
        doubt_timeout_ms: {type: integer}
        contract:
          type: object
          properties:
            key_retention_ms: {type: [integer, "null"]}
            lookup_lag_ms: {type: [integer, "null"]}
            lookup_retention_ms: {type: [integer, "null"]}
            abort: {type: boolean}
            request_lifetime_ms: {type: [integer, "null"]}
            enforces_deadline: {type: boolean}
            repeatable: {type: boolean}
        open_count: {type: [integer, "null"]}
        in_doubt_count: {type: [integer, "null"]}
        refused_count: {type: [integer, "null"]}
        outdated_settings_count: {type: [integer, "null"]}
        awaiting_credentials_count: {type: [integer, "null"], description: "Obligations that wait for a token from the provider's resolver"}
        credentials_error: {type: [string, "null"], description: "While obligations wait for tokens: the resolver's latest error"}
        unanswered_count: {type: [integer, "null"], description: Obligations whose last call got no answer or a server error}
        failing_cleanup_count: {type: [integer, "null"]}
        oldest_open_age_ms: {type: [integer, "null"], description: Of the lane heads that leaders have cached}
        complete: {type: boolean, description: "The counts include every partition. Otherwise each is a lower bound, or null if nothing is known"}
        retry_after_ms: {type: [integer, "null"], description: What remains of the longest Retry-After of the provider or one of its accounts or targets}
        in_flight_count: {type: [integer, "null"]}
        waiting_lane_count: {type: [integer, "null"]}
        withheld_count: {type: [integer, "null"], description: "Withheld by a recovery and settled, without a finding since"}
        denied_count: {type: [integer, "null"], description: "Withheld and denied, but not resubmitted"}
        outcome_unknown_count: {type: [integer, "null"], description: "Not resolved, dismissed or resubmitted"}
        fulfilled_count: {type: [integer, "null"]}
        expired_count: {type: [integer, "null"]}
        missed_deadline_count: {type: [integer, "null"], description: Expired by their TTL}
        failed_count: {type: [integer, "null"]}
        attempt_count: {type: [integer, "null"]}
        calls_per_second: {type: [number, "null"]}
        effective_limit_per_second: {type: [number, "null"], description: Below the limit after throttled calls}
        breaker_state: {enum: [closed, open, null]}
        misconfigured_accounts: {$ref: "#/components/schemas/Strings"}
        failing_target_count: {type: [integer, "null"], description: Targets that get only probes}
        drain_seconds: {type: [integer, "null"], description: open_count divided by calls_per_second}
    Node:
      type: object
      description: Only GET /v1/cluster has the fields after state.
      required: [id, url, state]
      properties:
        id: {type: string}
        url: {type: [string, "null"]}
        peer_address: {type: [string, "null"]}
        zone: {type: [string, "null"]}
        state: {enum: [active, draining, dead]}
        reachable: {type: boolean}
        ready: {type: boolean}
        not_ready_reason: {type: [string, "null"]}
        sick_reason: {type: [string, "null"], description: Why the node should lead nothing}
        feature_version: {type: integer, description: The newest version that the node can apply}
        started_at: {$ref: "#/components/schemas/Time"}
        replica_count: {type: integer, description: "For an unreachable node, the replicas that are placed on it"}
        leader_count: {type: [integer, "null"]}
        stored_bytes: {type: [integer, "null"]}
        clock_offset_ms: {type: [integer, "null"], description: How far its wall clock is ahead of the confirmed time.}
        clock_uncertainty_ms: {type: [integer, "null"], description: By how much the clocks disagree without a majority.}
        clock_outlier: {type: [boolean, "null"], description: A majority contradicts its wall clock by over a second.}
        disk_free_bytes: {type: [integer, "null"]}
        disk_full: {type: [boolean, "null"], description: The disk has too little space for appends}
        scrubbed_at: {$ref: "#/components/schemas/Time"}
        rebuild_count: {type: [integer, "null"], description: Damaged replicas that this process discarded}
    EndTimes:
      type: array
      items: {type: object, required: [group, ends_at], properties: {group: {type: string}, ends_at: {type: string, description: The start of the upload with the group's last entry}}}
    Archive:
      type: object
      required: [state, awaits_confirmation, test_copy, groups, errors]
      properties:
        state: {enum: [disabled, starting, active]}
        url: {type: [string, "null"]}
        retention_seconds: {type: [integer, "null"]}
        exact_from: {type: [string, "null"], description: From this time a restore to the archive's end is exact}
        awaits_confirmation: {type: boolean, description: "The cluster was restored, and processes and sends nothing until POST /v1/recovery/confirm"}
        test_copy: {type: boolean}
        disabling: {type: boolean, description: A disable waits for the store}
        groups:
          type: array
          items:
            type: object
            required: [group, lag_ms, base_snapshot_at]
            properties:
              group: {type: string}
              lag_ms: {type: [integer, "null"], description: "For how long an entry has waited, or null if no leader reports"}
              base_snapshot_at: {type: [string, "null"]}
        errors: {type: array, items: {type: object, required: [node, message], properties: {node: {type: string}, message: {type: string}}}}
        unmarked_archives:
          description: Disabled archives whose store has not taken the record of that yet
          type: array
          items: {type: object, required: [url], properties: {url: {type: string}}}
        restore:
          description: The last restore from an archive
          type: object
          required: [loss_reason, groups]
          properties:
            loss_reason: {type: [string, "null"], description: Why it lost history whatever is declared}
            paused_providers: {type: array, description: Those that were paused before it, items: {type: object, required: [name], properties: {name: {type: string}}}}
            groups: {$ref: "#/components/schemas/EndTimes"}
    Cluster:
      type: object
      required: [cluster_id, nodes, partitions, workers, processors]
      properties:
        node_id: {type: string, description: The node that answered}
        metadata_leader: {type: [string, "null"]}
        cluster_id: {type: string}
        recovery_count: {type: integer}
        feature_version: {type: integer, description: The committed version}
        archive: {$ref: "#/components/schemas/Archive"}
        awaits_disk_confirmation: {type: boolean, description: "Most disks may be old images, so every provider is paused until an operator resumes one"}
        awaits_deploy_confirmation: {type: boolean, description: "A recovery may have lost deploys, so no unnamed LATEST processor is registered, and no record since the recovery is trimmed"}
        awaited_processors: &awaitedProcessors {type: array, items: {type: string}, description: Named in a confirmation of deploys but not registered yet}
        nodes: {type: array, items: {$ref: "#/components/schemas/Node"}}
        partitions:
          type: array
          items:
            type: object
            properties:
              index: {type: integer}
              leader: {type: [string, "null"]}
              available: {type: boolean}
              recovered: {type: boolean, description: Its leader has read its indexes}
              recovery_read_count: {type: [integer, "null"]}
              majority_zone: &majorityZone {type: [string, "null"], description: The zone that holds most of its replicas}
              moving_to: {$ref: "#/components/schemas/Strings"}
              replicas: &replicas
                type: array
                items:
                  type: object
                  properties:
                    node: {type: string}
                    reachable: {type: boolean}
                    applied_index: {type: [integer, "null"]}
                    quarantine_reason: {type: [string, "null"]}
                    damage: {type: [string, "null"], description: What the scrub found}
        metadata_group:
          type: object
          properties:
            majority_zone: *majorityZone
            moving_to: {$ref: "#/components/schemas/Strings"}
            replicas: *replicas
        replica_count: {enum: [3, 5], description: The replicas that each group should have}
        zones:
          type: array
          items:
            type: object
            properties:
              name: {type: string}
              nodes: {$ref: "#/components/schemas/Strings"}
              reachable_node_count: {type: integer}
              replica_count: {type: integer}
              leader_count: {type: [integer, "null"], description: On its reachable nodes}
              majority_group_count: {type: integer, description: "The partitions, and the metadata group, of which it holds most replicas"}
        warnings: {type: array, items: {type: string}, description: "A zone holds a group's majority, or a group lacks replicas"}
        workers:
          type: array
          items:
            type: object
            properties:
              id: {type: string}
              draining: {type: boolean}
              nodes: {$ref: "#/components/schemas/Strings"}
              processors: {type: array, items: {type: object, properties: {id: {type: string}, version: {type: integer}}}}
        processors:
          type: array
          items:
            type: object
            properties:
              id: {type: string}
              version: {type: integer}
              state_version: {type: integer}
              timer_names: {type: array, items: {type: string}}
              on_state_version_change: {enum: [undeclared, migrate, rebuild]}
              barred_versions: {type: array, items: {type: integer}}
              rollout:
                type: [object, "null"]
                properties:
                  version: {type: integer}
                  percent: {type: integer}
                  standby_reason: {type: [string, "null"]}
                  versions:
                    description: The registered version and the new one, with what each has done since the rollout began
                    type: array
                    items:
                      type: object
                      properties:
                        version: {type: integer}
                        worker_count: {type: integer}
                        event_count: {type: [integer, "null"]}
                        failure_count: {type: [integer, "null"]}
                        park_count: {type: [integer, "null"]}
                        lost_delivery_count: {type: [integer, "null"], description: Their worker exited or stopped responding}
                        fulfilled_count: {type: [integer, "null"]}
                        expired_count: {type: [integer, "null"]}
                        failed_count: {type: [integer, "null"]}
                        unknown_count: {type: [integer, "null"]}
              start_position: {enum: [earliest, latest]}
              event_types: {$ref: "#/components/schemas/Strings"}
              state: {enum: [active, paused, removed]}
              worker_count: {type: [integer, "null"]}
              lag_ms: {type: [integer, "null"], description: The age of an unprocessed event in the streams that have waited longest}
        behind_host_count: {type: [integer, "null"]}
        parked_host_count: {type: [integer, "null"]}
        lossy_recovery_count: {type: integer, description: "The recovery_count of the last recovery that lost history, or 0"}
        withheld_count: {type: [integer, "null"], description: Of all providers}
        denied_count: {type: [integer, "null"], description: Of all providers}
        unconfirmed_timer_count: {type: [integer, "null"], description: "Timers whose obligations would be withheld, as of a scan every 30 s"}
        complete: {type: boolean, description: "The host counts and lags include every partition. Otherwise each is a lower bound, or null if nothing is known"}
        workers_complete: {type: boolean, description: "Every node has reported its workers. Otherwise workers and worker_count are lower bounds"}
    Scopes: {type: array, minItems: 1, items: {enum: [append, read, worker, admin]}}
    Token:
      type: object
      required: [name, scopes]
      properties:
        name: {type: string}
        scopes: {$ref: "#/components/schemas/Scopes"}
        stream_prefix: {type: [string, "null"]}
        created_at: {$ref: "#/components/schemas/Time"}
        expires_at: {$ref: "#/components/schemas/Time"}
        previous_secret_expires_at: {$ref: "#/components/schemas/Time"}
        confirmed: {type: boolean, description: False from a restore or forced recovery until its confirmation. Its requests then get 503}
        token: {type: string, description: The secret. Only a creation and a rotation return it}
paths:
  /v1/appends:
    post:
      operationId: appendToStreams
      summary: Append to several streams. Each append is atomic, and succeeds or fails independently
      x-scope: append
      parameters:
        - {name: traceparent, in: header, schema: {type: string}}
        - {name: tracestate, in: header, schema: {type: string}}
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: array
              maxItems: 1000
              items:
                type: object
                required: [stream, events]
                properties:
                  stream: {type: string, description: At most once in a request}
                  events: {$ref: "#/components/schemas/Events", minItems: 1}
                  expected_offset: {type: integer, minimum: 0}
      responses:
        "200":
          description: One result for each append, in the request's order
          content:
            application/json:
              schema:
                type: object
                required: [results, partition_count]
                properties:
                  results:
                    type: array
                    items:
                      type: object
                      required: [status]
                      properties:
                        status: {type: integer, description: The HTTP status that the append would have had alone}
                        offsets: {type: array, items: {type: integer}}
                        detail: {type: string}
                        retry_after: {type: integer, description: Seconds; sent with 429 and 503}
                  partition_count: {type: integer, description: Lets a client group its streams by partition}
        default: {$ref: "#/components/responses/Problem"}
  /v1/streams/{stream}/events:
    parameters: [&stream {$ref: "#/components/parameters/stream"}]
    post:
      operationId: appendEvents
      summary: Append events atomically. A repeated id returns its first offset, or 409 if its content differs
      description: |
        Whitespace, the order of keys, the escapes of strings, the content mode and the trace context are not content.
        The stored originals of an append's repeats may be 16 MiB larger in all. A repeat succeeds whatever
        expected_offset is.

        ce- headers are unquoted and then percent-decoded, except for a value that encoding cannot have produced. A
        malformed traceparent or tracestate is dropped, and the event is stored.

        These get 400: invalid UTF-8, content after the JSON value, an attribute that occurs twice, a key with two
        different values, an unpaired surrogate in an attribute, and an attribute that CloudEvents 1.0 forbids. In data,
        a number may have 1,000 characters and a key 50,000.

        A wait counts from when the events are stored, and continues through a change of leader. With an archive, it
        shows an outcome other than fulfilled, or the result of a repeatable call, only once that is archived. If the
        node holds too many waits, the answer is 429 and nothing is stored.
      x-scope: append
      parameters:
        - {name: expected_offset, in: query, description: 409 unless this is the stream's next offset, schema: {type: integer, minimum: 0}}
        - {name: import, in: query, description: The events build state and cause no effects, schema: {type: boolean, default: false}}
        - {name: keep_timers, in: query, description: With import. The events also set the timers that are not due yet, schema: {type: boolean, default: false}}
        - {name: wait, in: query, description: "Answers once every processor has passed the events, or once every obligation that they cause, except through timers, has an outcome. settled also needs the scope read", schema: {enum: [processed, settled]}}
        - &timeout {name: timeout, in: query, description: "Of the wait, up to 60s", schema: {type: string, default: 10s}}
        - {name: traceparent, in: header, schema: {type: string}}
        - {name: tracestate, in: header, schema: {type: string}}
      requestBody:
        required: true
        content:
          application/json: {schema: {oneOf: [{$ref: "#/components/schemas/Event"}, {$ref: "#/components/schemas/Events"}]}}
          application/cloudevents+json: {schema: {$ref: "#/components/schemas/Event"}}
          application/cloudevents-batch+json: {schema: {$ref: "#/components/schemas/Events"}}
          "*/*": {schema: {description: The data of a binary-mode event whose attributes are ce- headers}}
      responses:
        "200":
          description: Stored on a quorum's disks, whatever wait_status is. Without wait, it has only offsets
          content:
            application/json:
              schema:
                type: object
                required: [offsets]
                properties:
                  offsets: {type: array, items: {type: integer}}
                  wait_status: {enum: [processed, settled, timed_out, unavailable, unknown]}
                  wait_detail: {type: string, description: Why it is unavailable or unknown. The following fields are then absent}
                  pending_processors: {$ref: "#/components/schemas/Strings"}
                  open_obligation_count: {type: integer, description: With wait=settled. Of the events}
                  outcome_count: {type: integer, description: With wait=settled}
                  outcomes: {type: array, description: With wait=settled. Up to 1000 or 4 MiB, items: {$ref: "#/components/schemas/Obligation"}}
                  discarded_timer_count: {type: integer, description: With import. As in Stream}
                  overdue_timer_count: {type: integer, description: With import. As in Stream}
        default: &problem {$ref: "#/components/responses/Problem"}
    get:
      operationId: readEvents
      summary: Read a page of records, or follow the stream as server-sent events
      description: |
        JSON data comes back byte for byte, without whitespace between tokens. Text and XML come back as a string, other
        data as data_base64, and extension attributes as strings. An event without a source is shown with its stream's
        path, and appending it in that form is a repeat.

        A tail's response header Surety-Previous-Event has the id of the record before the first one, for a client that
        reconnects before any has arrived. An idle tail gets a comment line every 5 s. The node closes a tail after 30 s
        without a leader, if the client takes over 60 s for one page, and when its token is revoked.
      x-scope: read
      parameters:
        - {name: from, in: query, description: "A negative offset counts from the end. A trimmed one gives 410. Default: the first record that is left", schema: {type: integer}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 10000, default: 1000}}
        - {name: Last-Event-ID, in: header, description: "A live tail resumes after the event with this id. 409 if the stream no longer has that record, and for a bare offset after a restore or forced recovery", schema: {type: string}}
      responses:
        "200":
          description: Records
          content:
            application/json:
              schema:
                type: object
                required: [records, first_offset, next_offset, end_offset]
                properties:
                  records: {type: array, items: {$ref: "#/components/schemas/Record"}}
                  next_offset: {type: integer}
                  first_offset: {type: integer, description: The stream's earlier records are trimmed}
                  end_offset: {type: integer, description: The stream's length}
            text/event-stream: {schema: {type: string, description: Each event's id is OFFSET-HASH and its data is a Record}}
        default: *problem
  /v1/streams/{stream}:
    parameters: [*stream]
    get:
      operationId: getStream
      summary: The stream's length and each processor's position
      x-scope: read
      responses: &streamResponses {"200": {$ref: "#/components/responses/Stream"}, default: *problem}
    delete:
      operationId: eraseStream
      summary: Erase the stream for good. Every later request for it gets 410
      x-scope: admin
      parameters:
        - {name: force, in: query, description: "Also discards unprocessed events, unresolved outcomes and pending cleanup calls", schema: {type: boolean, default: false}}
      responses: &erasureResponses
        "200": {description: The erasure's status, content: {application/json: {schema: {$ref: "#/components/schemas/Erasure"}}}}
        default: *problem
  /v1/streams/{stream}/erasure:
    parameters: [*stream]
    get: {operationId: getErasure, summary: How far the stream's erasure is. 404 if it is not erased, x-scope: read, responses: *erasureResponses}
  /v1/erasures:
    get:
      operationId: listErasures
      summary: The newest erasures
      x-scope: read
      parameters:
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 100}}
      responses:
        "200":
          description: The newest comes first
          content: {application/json: {schema: {type: object, required: [erasures], properties: {erasures: {type: array, items: {$ref: "#/components/schemas/Erasure"}}}}}}
        default: *problem
  /v1/streams/{stream}/processors/{processor}/state:
    parameters: &host [*stream, {$ref: "#/components/parameters/processor"}]
    get:
      operationId: getProcessorState
      summary: One processor's state in the stream. 503 during a rebuild, and 410 if the processor was removed during one
      x-scope: read
      parameters:
        - {name: key, in: query, description: Only this entry, schema: {type: string}}
        - {name: min_offset, in: query, description: Waits until the state includes this event. 412 after the timeout, schema: {type: integer, minimum: 0}}
        - *timeout
      responses:
        "200": {description: The state, content: {application/json: {schema: {type: object, required: [state, next_offset], properties: {state: {type: object}, next_offset: {type: integer, description: The first event that the state lacks}}}}}}
        default: *problem
  /v1/streams/{stream}/processors/{processor}/retry:
    parameters: *host
    post: {operationId: retryEvent, summary: Run a parked event again, x-scope: admin, requestBody: &parked {$ref: "#/components/requestBodies/ParkedEvent"}, responses: *streamResponses}
  /v1/streams/{stream}/processors/{processor}/skip:
    parameters: *host
    post: {operationId: skipEvent, summary: Continue after a parked event or without a parked rebuild, x-scope: admin, requestBody: *parked, responses: *streamResponses}
  /v1/processors/{processor}:
    parameters: [{$ref: "#/components/parameters/processor"}]
    delete:
      operationId: removeProcessor
      summary: Retire the processor's id permanently
      x-scope: admin
      responses: {"200": {$ref: "#/components/responses/Processor"}, default: *problem}
  /v1/processors/{processor}/pause:
    parameters: [{$ref: "#/components/parameters/processor"}]
    post:
      operationId: pauseProcessor
      summary: Hold back the processor's events
      x-scope: admin
      responses: {"200": {$ref: "#/components/responses/Processor"}, default: *problem}
  /v1/processors/{processor}/resume:
    parameters: [{$ref: "#/components/parameters/processor"}]
    post:
      operationId: resumeProcessor
      summary: End a pause
      x-scope: admin
      responses: {"200": {$ref: "#/components/responses/Processor"}, default: *problem}
  /v1/processors/{processor}/rollout:
    parameters: [{$ref: "#/components/parameters/processor"}]
    post:
      operationId: setRollout
      summary: Pin the registered version, and give a higher one a share of the streams
      description: The processor's `rollout` in `GET /v1/cluster` has the figures of both versions.
      x-scope: admin
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [version, percent]
              additionalProperties: false
              properties: {version: {type: integer, minimum: 1}, percent: {type: integer, minimum: 0, maximum: 100}}
      responses: {"200": {$ref: "#/components/responses/Processor"}, default: *problem}
  /v1/processors/{processor}/promote:
    parameters: [{$ref: "#/components/parameters/processor"}]
    post:
      operationId: promoteRollout
      summary: End the rollout, so that its version takes every stream. A repeat succeeds
      x-scope: admin
      responses: {"200": {$ref: "#/components/responses/Processor"}, default: *problem}
  /v1/processors/{processor}/abort:
    parameters: [{$ref: "#/components/parameters/processor"}]
    post:
      operationId: abortRollout
      summary: End the rollout, and bar its version. A repeat succeeds until a higher version is registered
      x-scope: admin
      responses: {"200": {$ref: "#/components/responses/Processor"}, default: *problem}
  /v1/processors/{processor}/cancel:
    parameters: [{$ref: "#/components/parameters/processor"}]
    post:
      operationId: cancelObligations
      summary: Cancel the processor's open obligations
      x-scope: admin
      parameters:
        - {$ref: "#/components/parameters/version"}
        - {$ref: "#/components/parameters/provider_filter"}
        - {$ref: "#/components/parameters/since"}
        - {$ref: "#/components/parameters/until"}
        - {$ref: "#/components/parameters/prefix"}
        - {$ref: "#/components/parameters/stream_filter"}
        - {$ref: "#/components/parameters/dry_run"}
        - {$ref: "#/components/parameters/limit"}
        - {$ref: "#/components/parameters/page_token"}
      requestBody: {$ref: "#/components/requestBodies/Comment"}
      responses: {"200": {$ref: "#/components/responses/BulkPage"}, default: *problem}
  /v1/processors/{processor}/retry:
    parameters: [{$ref: "#/components/parameters/processor"}]
    post:
      operationId: retryParkedEvents
      summary: Retry the processor's parked events
      x-scope: admin
      parameters:
        - {$ref: "#/components/parameters/version"}
        - {$ref: "#/components/parameters/reason"}
        - {$ref: "#/components/parameters/since"}
        - {$ref: "#/components/parameters/until"}
        - {$ref: "#/components/parameters/prefix"}
        - {$ref: "#/components/parameters/stream_filter"}
        - {$ref: "#/components/parameters/dry_run"}
        - {$ref: "#/components/parameters/limit"}
        - {$ref: "#/components/parameters/page_token"}
      requestBody: {$ref: "#/components/requestBodies/Comment"}
      responses: {"200": {$ref: "#/components/responses/BulkPage"}, default: *problem}
  /v1/processors/{processor}/skip:
    parameters: [{$ref: "#/components/parameters/processor"}]
    post:
      operationId: skipParkedEvents
      summary: Skip the processor's parked events
      x-scope: admin
      parameters:
        - {$ref: "#/components/parameters/version"}
        - {$ref: "#/components/parameters/reason"}
        - {$ref: "#/components/parameters/since"}
        - {$ref: "#/components/parameters/until"}
        - {$ref: "#/components/parameters/prefix"}
        - {$ref: "#/components/parameters/stream_filter"}
        - {$ref: "#/components/parameters/dry_run"}
        - {$ref: "#/components/parameters/limit"}
        - {$ref: "#/components/parameters/page_token"}
      requestBody: {$ref: "#/components/requestBodies/Comment"}
      responses: {"200": {$ref: "#/components/responses/BulkPage"}, default: *problem}
  /v1/processors/{processor}/deliver-timers:
    parameters: [{$ref: "#/components/parameters/processor"}]
    post:
      operationId: deliverParkedTimers
      summary: Give the running build the parked timers that other builds have set
      x-scope: admin
      parameters:
        - {$ref: "#/components/parameters/version"}
        - {name: timer_name, in: query, description: "An exact name, or a prefix that ends in *", schema: {type: string}}
        - {$ref: "#/components/parameters/since"}
        - {$ref: "#/components/parameters/until"}
        - {$ref: "#/components/parameters/prefix"}
        - {$ref: "#/components/parameters/stream_filter"}
        - {$ref: "#/components/parameters/dry_run"}
        - {$ref: "#/components/parameters/limit"}
        - {$ref: "#/components/parameters/page_token"}
      requestBody: {$ref: "#/components/requestBodies/Comment"}
      responses: {"200": {$ref: "#/components/responses/BulkPage"}, default: *problem}
  /v1/processors/{processor}/rerun:
    parameters: [{$ref: "#/components/parameters/processor"}]
    post:
      operationId: rerunEvents
      summary: Run events without an effect again. Requires since
      x-scope: admin
      parameters:
        - {name: override, in: query, description: "Any of earlier_output, later_output and predates_upgrade, separated by commas. Those refusals do not apply, and each stream records that", schema: {type: string}}
        - {$ref: "#/components/parameters/since"}
        - {$ref: "#/components/parameters/until"}
        - {$ref: "#/components/parameters/prefix"}
        - {$ref: "#/components/parameters/stream_filter"}
        - {$ref: "#/components/parameters/dry_run"}
        - {$ref: "#/components/parameters/limit"}
        - {$ref: "#/components/parameters/page_token"}
      requestBody: {$ref: "#/components/requestBodies/Comment"}
      responses: {"200": {$ref: "#/components/responses/BulkPage"}, default: *problem}
  /v1/failures:
    get:
      operationId: listFailures
      summary: The processors whose last event failed, parked or not
      x-scope: read
      parameters: [&limit {$ref: "#/components/parameters/limit"}, &pageToken {$ref: "#/components/parameters/page_token"}]
      responses:
        "200":
          description: One page
          content:
            application/json:
              schema:
                type: object
                required: [failures, next_page_token]
                properties:
                  failures: {type: array, items: {$ref: "#/components/schemas/Failure"}}
                  next_page_token: {type: [string, "null"]}
        default: *problem
  /v1/streams/{stream}/obligations:
    parameters: [*stream]
    get:
      operationId: listStreamObligations
      summary: One stream's obligations, each with the reason why it waits
      x-scope: read
      parameters: &listing [{$ref: "#/components/parameters/state"}, {$ref: "#/components/parameters/provider_filter"}, {$ref: "#/components/parameters/processor_filter"}, {$ref: "#/components/parameters/version"}, {$ref: "#/components/parameters/since"}, {$ref: "#/components/parameters/until"}, {$ref: "#/components/parameters/prefix"}, *limit, *pageToken]
      responses: &pageResponses {"200": {$ref: "#/components/responses/ObligationPage"}, default: *problem}
  /v1/obligations:
    get: {operationId: listObligations, summary: The obligations of every stream that the token may read, x-scope: read, parameters: *listing, responses: *pageResponses}
  /v1/streams:
    get:
      operationId: listStreams
      summary: The streams that the token may read, in no particular order
      x-scope: read
      parameters: [&prefix {$ref: "#/components/parameters/prefix"}, *limit, *pageToken]
      responses:
        "200":
          description: One page, which may be short or empty before the end
          content:
            application/json:
              schema:
                type: object
                required: [streams, next_page_token]
                properties:
                  streams: {type: array, items: {type: object, properties: {stream: {type: string}, next_offset: {type: integer}, record_count: {type: integer, description: Without trimmed records}, open_obligation_count: {type: integer}}}}
                  next_page_token: {type: [string, "null"]}
        default: *problem
  /v1/streams/{stream}/timers:
    parameters: [*stream]
    get:
      operationId: listStreamTimers
      summary: One stream's timers, by processor and name
      x-scope: read
      parameters: &timerListing
        - {name: discarded, in: query, description: Lists the timers that imports have not set, schema: {type: boolean, default: false}}
        - &timerName {name: timer_name, in: query, description: "The timer's name, or a prefix that ends in *", schema: {type: string}}
        - {$ref: "#/components/parameters/processor_filter"}
        - &dueSince {name: since, in: query, description: The earliest due time, schema: {type: string}}
        - {$ref: "#/components/parameters/until"}
        - {$ref: "#/components/parameters/prefix"}
        - {$ref: "#/components/parameters/limit"}
        - {$ref: "#/components/parameters/page_token"}
      responses: &timerResponses {"200": {$ref: "#/components/responses/TimerListing"}, default: *problem}
  /v1/timers:
    get: {operationId: listTimers, summary: The timers of every stream that the token may read, x-scope: read, parameters: *timerListing, responses: *timerResponses}
  /v1/timers/restore:
    post:
      operationId: restoreTimers
      summary: Set the selected timers that imports have discarded
      x-scope: admin
      parameters:
        - {name: overdue, in: query, description: Also those that were due before their import. They fire at once, schema: {type: boolean, default: false}}
        - *timerName
        - {$ref: "#/components/parameters/processor_filter"}
        - *dueSince
        - {$ref: "#/components/parameters/until"}
        - {$ref: "#/components/parameters/prefix"}
        - {$ref: "#/components/parameters/stream_filter"}
        - {$ref: "#/components/parameters/dry_run"}
        - {$ref: "#/components/parameters/limit"}
        - {$ref: "#/components/parameters/page_token"}
      requestBody: {$ref: "#/components/requestBodies/Comment"}
      responses: {"200": {$ref: "#/components/responses/TimerPage"}, default: *problem}
  /v1/retention:
    get:
      operationId: getRetention
      summary: The retention rules, and the progress of trimming
      x-scope: read
      responses: &retentionResponses
        "200":
          description: A change is answered once every partition has committed it
          content:
            application/json:
              schema:
                type: object
                required: [rules, pending_partition_count, backlog_ms, scheduled_stream_count, trimmed_record_count, blocked_stream_count, complete]
                properties:
                  rules:
                    type: array
                    items:
                      type: object
                      required: [prefix, retention_seconds, deduplication_seconds]
                      properties: &retentionRule
                        prefix: {type: string, description: A stream follows the rule with its longest prefix. Empty matches all}
                        retention_seconds: {type: [integer, "null"], minimum: 1, description: Settled history is deleted at this age. Null keeps it}
                        deduplication_seconds: {type: [integer, "null"], minimum: 1, description: "Event ids are deleted at this age, which is at least the retention. Null keeps them"}
                  pending_partition_count: {type: integer, description: Partitions that have not yet deleted all that the current rules allow}
                  backlog_ms: {type: integer, description: The longest time for which a partition has had trims due without a break}
                  scheduled_stream_count: {type: integer, description: Streams that were checked after the last change of the rules}
                  trimmed_record_count: {type: integer}
                  blocked_stream_count: {type: integer, description: Streams with a trim_blocker}
                  complete: {type: boolean, description: Every partition has reported}
        default: *problem
    put:
      operationId: setRetention
      summary: Replace the rule of a prefix. Deletions cannot be undone
      x-scope: admin
      requestBody: {required: true, content: {application/json: {schema: {type: object, properties: *retentionRule}}}}
      responses: *retentionResponses
    delete:
      operationId: removeRetention
      summary: Remove the rule of a prefix, whose streams then follow that of a shorter one
      x-scope: admin
      parameters: [{name: prefix, in: query, schema: {type: string, default: ""}}]
      responses: *retentionResponses
  /v1/storage:
    get:
      operationId: getStorage
      summary: The estimated size of each stream prefix, largest first
      x-scope: read
      responses:
        "200":
          description: A request starts a paced pass over the streams, unless the last one is recent
          content:
            application/json:
              schema:
                type: object
                required: [prefixes, complete]
                properties:
                  prefixes:
                    type: array
                    items:
                      type: object
                      required: [prefix, stream_count, record_count, estimated_bytes, retention_seconds, deduplication_seconds]
                      properties:
                        prefix: {type: string, description: "A name up to its first -, _, :, / or period, or its rule's longer prefix. Empty for all other streams"}
                        stream_count: {type: integer}
                        record_count: {type: integer}
                        estimated_bytes: {type: integer, description: "For one replica, before compression"}
                        retention_seconds: {type: [integer, "null"]}
                        deduplication_seconds: {type: [integer, "null"]}
                  complete: {type: boolean, description: Every partition has counted all its streams}
        default: *problem
  /v1/usage:
    get:
      operationId: getUsage
      summary: The streams that the token may read and that have used the most in the last 30 to 60 s
      x-scope: read
      parameters:
        - {name: by, in: query, description: The figure that ranks the streams, schema: {enum: [events, bytes, processing, calls], default: events}}
        - *prefix
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 50, default: 10}}
      responses:
        "200":
          description: The heaviest stream comes first
          content:
            application/json:
              schema:
                type: object
                required: [streams, total, complete]
                properties:
                  streams: {type: array, items: {$ref: "#/components/schemas/Usage"}}
                  total: {description: Of all streams. Null for a token with a prefix, oneOf: [{$ref: "#/components/schemas/Usage"}, {type: "null"}]}
                  complete: {type: boolean, description: Every partition has reported}
        default: *problem
  /v1/outcomes:
    get:
      operationId: readOutcomes
      summary: The settled obligations of every stream that the token may read, as a resumable feed
      x-scope: read
      parameters:
        - {$ref: "#/components/parameters/provider_filter"}
        - {name: processor, in: query, schema: {type: string}}
        - {name: outcome, in: query, schema: {enum: [fulfilled, expired, failed]}}
        - {name: reason, in: query, description: A failure's reason or an expiry's cause, schema: {enum: [none, deadline, cancelled, superseded, declined, invalid, outcome_unknown]}}
        - *prefix
        - {name: since, in: query, description: The earliest settled_at. An RFC 3339 timestamp or a date in UTC, schema: {type: string}}
        - {name: until, in: query, description: The exclusive upper bound of settled_at, schema: {type: string}}
        - *limit
        - {name: cursor, in: query, description: From a page with the same filters. 409 after a restore. 410 if outcomes after it are trimmed, schema: {type: string}}
      responses:
        "200":
          description: One page, which may be short or empty before the end
          content:
            application/json:
              schema:
                type: object
                required: [outcomes, cursor, caught_up]
                properties:
                  outcomes: {type: array, items: {$ref: "#/components/schemas/Obligation"}}
                  cursor: {type: string}
                  caught_up: {type: boolean, description: No partition had a further outcome}
        default: *problem
  /v1/obligations/{obligation}:
    parameters: &obligation [{$ref: "#/components/parameters/obligation"}]
    get:
      operationId: getObligation
      summary: State, attempts, evidence and outcome
      x-scope: read
      responses: &obligationResponses {"200": {$ref: "#/components/responses/Obligation"}, default: *problem}
  /v1/obligations/{obligation}/cancel:
    parameters: *obligation
    post: {operationId: cancelObligation, summary: Withdraw an obligation. 409 if that is too late, x-scope: admin, requestBody: &comment {$ref: "#/components/requestBodies/Comment"}, responses: *obligationResponses}
  /v1/obligations/{obligation}/dismiss:
    parameters: *obligation
    post: {operationId: dismissObligation, summary: Take an unknown outcome or a denied obligation off the list, x-scope: admin, requestBody: *comment, responses: *obligationResponses}
  /v1/obligations/{obligation}/repin:
    parameters: *obligation
    post: {operationId: repinObligation, summary: Let a pinned obligation use its provider's current settings, x-scope: admin, requestBody: *comment, responses: *obligationResponses}
  /v1/obligations/{obligation}/resubmit:
    parameters: *obligation
    post: {operationId: resubmitObligation, summary: Record a failed or expired obligation again, x-scope: admin, requestBody: *comment, responses: *obligationResponses}
  /v1/obligations/{obligation}/resolve:
    parameters: *obligation
    post:
      operationId: resolveDoubt
      summary: Settle an obligation in doubt, or record a finding for an unknown outcome
      x-scope: admin
      requestBody: &finding
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [outcome]
              properties:
                outcome: {enum: [fulfilled, expired, failed]}
                result: {description: For fulfilled}
                cause: {enum: [cancelled, deadline, superseded], default: cancelled, description: For expired}
                reason: {enum: [declined, invalid, outcome_unknown], description: "Required for failed. outcome_unknown only while the obligation is open"}
                comment: {type: string, maxLength: 4096}
      responses: *obligationResponses
  /v1/recovery/resolve:
    post:
      operationId: resolveWithheld
      summary: Record one finding for the selected withheld obligations that have none since the recovery
      x-scope: admin
      parameters:
        - {name: listed_at, in: query, required: true, description: When the checked listing began. What was withheld later is refused as not_listed, schema: {type: string}}
        - {$ref: "#/components/parameters/provider_filter"}
        - {$ref: "#/components/parameters/processor_filter"}
        - {$ref: "#/components/parameters/since"}
        - {$ref: "#/components/parameters/until"}
        - {$ref: "#/components/parameters/prefix"}
        - {$ref: "#/components/parameters/stream_filter"}
        - {$ref: "#/components/parameters/dry_run"}
        - {$ref: "#/components/parameters/limit"}
        - {$ref: "#/components/parameters/page_token"}
      requestBody: *finding
      responses: {"200": {$ref: "#/components/responses/BulkPage"}, default: *problem}
  /v1/recovery/resubmit:
    post:
      operationId: resubmitWithheld
      summary: Resubmit the selected withheld obligations that are denied, each under its own key
      x-scope: admin
      parameters:
        - {name: overtaken, in: query, description: Also those that later work of their lane has overtaken, schema: {type: boolean, default: false}}
        - {$ref: "#/components/parameters/provider_filter"}
        - {$ref: "#/components/parameters/processor_filter"}
        - {$ref: "#/components/parameters/since"}
        - {$ref: "#/components/parameters/until"}
        - {$ref: "#/components/parameters/prefix"}
        - {$ref: "#/components/parameters/stream_filter"}
        - {$ref: "#/components/parameters/dry_run"}
        - {$ref: "#/components/parameters/limit"}
        - {$ref: "#/components/parameters/page_token"}
      requestBody: {$ref: "#/components/requestBodies/Comment"}
      responses: {"200": {$ref: "#/components/responses/BulkPage"}, default: *problem}
  /v1/recovery/confirm-deploys:
    post:
      operationId: confirmDeploys
      summary: Name every processor that was deployed before the last recovery. Those that it has lost start at the recovery
      x-scope: admin
      requestBody:
        required: true
        content: {application/json: {schema: {type: object, required: [processors], properties: {processors: {type: array, items: {type: string}}}}}}
      responses:
        "200": {description: Recorded, content: {application/json: {schema: {type: object, properties: {awaited_processors: *awaitedProcessors}}}}}
        default: *problem
  /v1/recovery/confirm-timers:
    post:
      operationId: confirmTimers
      summary: Let the selected timers from before a recovery cause effects again
      x-scope: admin
      parameters:
        - {name: timer_name, in: query, description: "The timer's name, or a prefix that ends in *", schema: {type: string}}
        - {$ref: "#/components/parameters/processor_filter"}
        - {name: since, in: query, description: The earliest due time, schema: {type: string}}
        - {$ref: "#/components/parameters/until"}
        - {$ref: "#/components/parameters/prefix"}
        - {$ref: "#/components/parameters/stream_filter"}
        - {$ref: "#/components/parameters/dry_run"}
        - {$ref: "#/components/parameters/limit"}
        - {$ref: "#/components/parameters/page_token"}
      requestBody: {$ref: "#/components/requestBodies/Comment"}
      responses: {"200": {$ref: "#/components/responses/TimerPage"}, default: *problem}
  /v1/providers:
    get:
      operationId: listProviders
      summary: Each provider's backlog, limits and scheduling state
      x-scope: read
      parameters: [{name: partial, in: query, description: Omit unavailable partitions instead of answering 503, schema: {type: boolean, default: false}}]
      responses: &providersResponses {"200": {$ref: "#/components/responses/Providers"}, default: *problem}
    put:
      operationId: applyConfiguration
      summary: Replace the providers with those of a configuration file
      x-scope: admin
      parameters: [{name: dry_run, in: query, description: Change nothing and answer with the changes, schema: {type: boolean, default: false}}]
      requestBody: {required: true, content: {application/yaml: {schema: {type: string}}}}
      responses:
        "200":
          description: The providers, or in a dry run the changes
          content:
            application/json:
              schema:
                type: object
                properties:
                  providers: {type: array, items: {$ref: "#/components/schemas/Provider"}}
                  changes:
                    type: array
                    items:
                      type: object
                      required: [provider, key, change]
                      properties:
                        provider: {type: string}
                        key: {type: [string, "null"], description: Null for a whole provider whose connector is then the value, examples: [url, contract.abort, accounts.acme]}
                        change: {enum: [add, replace, remove]}
                        from: {}
                        to: {}
        default: *problem
  /v1/providers/export:
    get:
      operationId: exportConfiguration
      summary: The current providers as a configuration file. A secret is only a reference
      x-scope: admin
      responses: {"200": {description: The file, content: {application/yaml: {schema: {type: string}}}}, default: *problem}
  /v1/providers/{provider}/pause:
    parameters: [&provider {$ref: "#/components/parameters/provider"}]
    post:
      operationId: pauseProvider
      summary: Stop calling a provider
      x-scope: admin
      responses: &providerResponses {"200": {$ref: "#/components/responses/Provider"}, default: *problem}
  /v1/providers/{provider}/resume:
    parameters: [*provider]
    post: {operationId: resumeProvider, summary: End a provider's pause, x-scope: admin, responses: *providerResponses}
  /v1/providers/{provider}/accounts:
    parameters: [*provider]
    get:
      operationId: listAccounts
      summary: A provider's accounts, in the order of their names
      x-scope: read
      parameters: [{name: prefix, in: query, description: Only accounts whose name starts with this text, schema: {type: string}}, *limit, *pageToken]
      responses:
        "200":
          description: One page
          content:
            application/json:
              schema:
                type: object
                required: [accounts, next_page_token]
                properties:
                  accounts:
                    type: array
                    items:
                      type: object
                      required: [name, paused, limit]
                      properties:
                        name: {type: string}
                        paused: {type: boolean}
                        limit: {$ref: "#/components/schemas/Limit"}
                  next_page_token: {type: [string, "null"]}
        default: *problem
  /v1/providers/{provider}/accounts/{account}/pause:
    parameters: &account [*provider, {$ref: "#/components/parameters/account"}]
    post: {operationId: pauseAccount, summary: Stop the calls of one account, x-scope: admin, responses: *providerResponses}
  /v1/providers/{provider}/confirm-secrets:
    parameters: [*provider]
    post:
      operationId: confirmProviderSecrets
      summary: Does nothing, for clients of release 0.3.0
      deprecated: true
      x-scope: admin
      parameters: [{$ref: "#/components/parameters/page_token"}]
      responses: &confirmationResponses {"200": {$ref: "#/components/responses/ConfirmationPage"}, default: *problem}
  /v1/providers/{provider}/accounts/{account}/confirm-secrets:
    parameters: *account
    post: {operationId: confirmAccountSecrets, summary: "Does nothing, for clients of release 0.3.0", deprecated: true, x-scope: admin, responses: *confirmationResponses}
  /v1/providers/{provider}/accounts/{account}/resume:
    parameters: *account
    post: {operationId: resumeAccount, summary: End an account's pause, x-scope: admin, responses: *providerResponses}
  /v1/providers/{provider}/accounts/{account}:
    parameters: *account
    put:
      operationId: setAccount
      summary: Add or replace one account, given as its entry in a configuration file
      x-scope: admin
      requestBody: {required: true, content: {application/yaml: {schema: {type: string}}, application/json: {schema: {type: object}}}}
      responses: *providerResponses
    delete: {operationId: removeAccount, summary: Remove one account, x-scope: admin, responses: *providerResponses}
  /v1/providers/{provider}/limits:
    parameters: [*provider]
    post:
      operationId: setLimits
      summary: Change a provider's limits
      x-scope: admin
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties:
                limit: {$ref: "#/components/schemas/LimitChange"}
                account_limit: {$ref: "#/components/schemas/LimitChange"}
                target_limit: {$ref: "#/components/schemas/LimitChange"}
      responses: *providerResponses
  /v1/archive:
    get:
      operationId: getArchive
      summary: The archive's state, and each group's lag
      x-scope: read
      responses: &archiveResponses
        "200": {description: The archive, content: {application/json: {schema: {$ref: "#/components/schemas/Archive"}}}}
        default: *problem
    put:
      operationId: enableArchive
      summary: Enable the archive, or change its retention. Needs the root token
      x-scope: admin
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [url]
              properties:
                url: {type: string, description: "An absolute directory that all nodes share, or s3://BUCKET/PREFIX?endpoint=URL&region=NAME"}
                retention_seconds: {type: integer, minimum: 1, description: "Default: unchanged, or 7 days"}
      responses: *archiveResponses
    delete:
      operationId: disableArchive
      summary: Let effects go on without the archive. Needs the root token
      x-scope: admin
      description: The disable takes effect once the store has recorded it. A 409 says that it still waits for that.
      parameters:
        - {name: without_store, in: query, schema: {type: boolean}, description: "Disable at once. Declares that no earlier image of the disks will be started without --restore"}
      responses: *archiveResponses
  /v1/archive/verify:
    post:
      operationId: verifyArchive
      summary: Read and check every object that a restore would need. Damage gives 409
      x-scope: admin
      responses:
        "200":
          description: A restore would work
          content:
            application/json:
              schema:
                type: object
                required: [base_bytes, entry_count, entry_bytes, loss_reason, groups]
                properties:
                  base_bytes: {type: integer}
                  entry_count: {type: integer}
                  entry_bytes: {type: integer}
                  loss_reason: {type: [string, "null"], description: Why a restore would lose history}
                  groups: {$ref: "#/components/schemas/EndTimes"}
        default: *problem
  /v1/recovery/confirm:
    post:
      operationId: confirmRestore
      summary: Declare whether the archive of a restore was complete. Needs the root token
      x-scope: admin
      requestBody:
        required: true
        content: {application/json: {schema: {type: object, required: [declaration], properties: {declaration: {enum: [archive_complete, history_lost]}}}}}
      responses: *archiveResponses
  /v1/cluster:
    get:
      operationId: getCluster
      summary: Nodes, partitions, workers and processors
      x-scope: read
      responses:
        "200": {description: The cluster, content: {application/json: {schema: {$ref: "#/components/schemas/Cluster"}}}}
        default: *problem
  /v1/cluster/leaders:
    get:
      operationId: getLeaders
      summary: Each partition's leader, as far as this node knows
      x-scope: any
      responses:
        "200":
          description: The leaders
          content:
            application/json:
              schema:
                type: object
                required: [urls, leaders]
                properties:
                  recovery_count: {type: integer}
                  node_id: {type: string}
                  urls: {type: object, additionalProperties: {type: [string, "null"]}}
                  leaders: {type: array, items: {type: [string, "null"]}}
        default: *problem
  /v1/cluster/members/{member}:
    parameters: &member [{$ref: "#/components/parameters/member"}]
    delete:
      operationId: removeMember
      summary: Remove a member that holds no replica
      x-scope: admin
      responses: &memberResponses {"200": {$ref: "#/components/responses/Members"}, default: *problem}
  /v1/cluster/members/{member}/drain:
    parameters: *member
    post: {operationId: drainMember, summary: Start to move a member's replicas away, x-scope: admin, responses: *memberResponses}
  /v1/cluster/replicas:
    put:
      operationId: setReplicaCount
      summary: Start to give each partition and the metadata group 3 or 5 replicas
      x-scope: admin
      requestBody:
        required: true
        content: &replicaCount {application/json: {schema: {type: object, required: [replica_count], properties: {replica_count: {type: integer, enum: [3, 5]}}}}}
      responses: {"200": {description: The committed count, content: *replicaCount}, default: *problem}
  /v1/cluster/members/{member}/activate:
    parameters: *member
    post: {operationId: activateMember, summary: Let a member hold replicas again, x-scope: admin, responses: *memberResponses}
  /v1/token:
    get:
      operationId: getCurrentToken
      summary: The name and permissions of the request's token
      x-scope: any
      responses:
        "200":
          description: The token
          content:
            application/json:
              schema:
                type: object
                required: [name, scopes, stream_prefix]
                properties:
                  name: {type: string}
                  scopes: {$ref: "#/components/schemas/Scopes"}
                  stream_prefix: {type: [string, "null"]}
        default: *problem
  /v1/tokens:
    get:
      operationId: listTokens
      summary: The scoped tokens
      x-scope: admin
      responses: &tokensResponses {"200": {$ref: "#/components/responses/Tokens"}, default: *problem}
    post:
      operationId: createToken
      summary: Create a token
      x-scope: admin
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [name, scopes]
              properties:
                name: {type: string}
                scopes: {$ref: "#/components/schemas/Scopes"}
                stream_prefix: {type: string}
                ttl_seconds: {type: integer, minimum: 1}
      responses: &tokenResponses {"200": {$ref: "#/components/responses/Token"}, default: *problem}
  /v1/tokens/{name}:
    parameters: &name [{$ref: "#/components/parameters/name"}]
    delete: {operationId: revokeToken, summary: Revoke a token and end its connections, x-scope: admin, responses: *tokensResponses}
  /v1/tokens/{name}/rotate:
    parameters: *name
    post:
      operationId: rotateToken
      summary: Give a token a new secret
      x-scope: admin
      requestBody: {content: {application/json: {schema: {type: object, properties: {grace_seconds: {type: integer, minimum: 0, default: 3600}}}}}}
      responses: *tokenResponses
  /v1/tokens/{name}/confirm:
    parameters: *name
    post:
      operationId: confirmToken
      summary: Accept a token again after a restore or forced recovery
      x-scope: admin
      responses: {"200": {description: The token, content: {application/json: {schema: {$ref: "#/components/schemas/Token"}}}}, default: *problem}
  /v1/worker:
    get:
      operationId: connectWorker
      summary: Upgrade to the worker protocol of worker.proto
      x-scope: worker
      responses: {"101": {description: Upgraded to surety-worker}, default: *problem}
  /health/live:
    get:
      operationId: checkLiveness
      summary: The process answers
      security: []
      responses: &healthResponses {"200": {$ref: "#/components/responses/Health"}, default: *problem}
  /health/ready:
    get: {operationId: checkReadiness, summary: The node can serve every stream, security: [], responses: *healthResponses}
  /health/serving:
    get: {operationId: checkServing, summary: "The node can serve requests, even if some partitions have no leader", security: [], responses: *healthResponses}
  /metrics:
    get:
      operationId: getMetrics
      summary: Prometheus metrics
      x-scope: read
      responses: {"200": {description: The text format, content: {text/plain: {schema: {type: string}}}}, default: *problem}
  /openapi.json:
    get:
      operationId: getOpenApi
      summary: This document
      x-scope: any
      responses: {"200": {description: OpenAPI 3.1, content: {application/json: {schema: {type: object}}}}, default: *problem}
