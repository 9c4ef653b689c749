# The providers of the platform example. The URLs are those of `surety mock-providers --platform`.
providers:
  platform-payments:
    connector: rest
    url: http://127.0.0.1:9001/platform-payments
    credentials: {url: "http://127.0.0.1:9001/resolver/tokens"}
    rate_limit: 200/s
    call_timeout: 2s
    contract: {key_retention: 10m}
    operations:
      default:
        method: POST
        path: "/v1/customers/{target}/charges"
        idempotency_key: {header: Idempotency-Key}
        success: {pointer: /status, values: [succeeded]}
        declined: {pointer: /error/type, values: [refusal], code: /error/code, final_for_key: true}

  platform-sandboxes:
    connector: rest
    url: http://127.0.0.1:9001/platform-sandboxes
    credentials: {url: "http://127.0.0.1:9001/resolver/tokens"}
    rate_limit: 200/s
    call_timeout: 2s
    contract: {key_retention: 10m}
    operations:
      create:
        method: POST
        path: /v1/sandboxes
        headers: {Sandbox-Name: "{target}"}
        idempotency_key: {header: Idempotency-Key}
        success: {pointer: /status, values: [succeeded]}
        declined: {pointer: /error/type, values: [refusal], code: /error/code, final_for_key: true}
      delete:
        method: DELETE
        path: "/v1/sandboxes/{payload.id}"
        idempotency_key: {header: Idempotency-Key}
        success: {pointer: /status, values: [succeeded]}
        declined: {pointer: /error/type, values: [refusal], code: /error/code, final_for_key: true}

  # The model does not deduplicate, and a repeated request only costs money.
  platform-model:
    connector: rest
    url: http://127.0.0.1:9001/platform-model
    rate_limit: 200/s
    call_timeout: 2s
    contract: {repeatable: true, request_lifetime: 5s}
    operations:
      default:
        method: POST
        path: /v1/completions
        headers: {Request-Id: "{key}"}
        success: {pointer: /status, values: [succeeded]}
        declined: {pointer: /error/type, values: [refusal], code: /error/code}

  # The code host does not deduplicate either, so a lookup decides after a timeout.
  platform-comments:
    connector: rest
    url: http://127.0.0.1:9001/platform-comments
    credentials: {url: "http://127.0.0.1:9001/resolver/tokens"}
    rate_limit: 200/s
    call_timeout: 2s
    contract: {request_lifetime: 5s, lookup_lag: 1s, lookup_retention: 720h}
    operations:
      default:
        method: POST
        path: "/v1/repositories/{payload.repository}/pulls/{payload.number}/comments"
        body_field: comment
        idempotency_key: {field: /reference}
        success: {pointer: /status, values: [succeeded]}
        declined: {pointer: /error/type, values: [refusal], code: /error/code}
        lookup:
          path: "/v1/comments/{key}"
          success: {pointer: /status, values: [succeeded]}
          pending: {pointer: /status, values: [processing]}
          declined: {pointer: /error/type, values: [refusal], code: /error/code}
          absent: {statuses: [404], pointer: /error/type, values: [no_such_request]}
