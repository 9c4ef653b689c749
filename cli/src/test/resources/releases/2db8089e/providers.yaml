# The longest allowed duration, 10 years, keeps the stored obligations open until the test runs.
providers:
  keyed:
    connector: ledger
    url: http://127.0.0.1:2987/keyed
    token: env:LEDGER_TOKEN
    doubt_timeout: 3650d
    contract: {key_retention: 3650d}
    accounts:
      acme: {region: eu, rate_limit: 100/s}
  keyless:
    connector: ledger
    url: http://127.0.0.1:2987/keyless
    token: env:LEDGER_TOKEN
    doubt_timeout: 3650d
    # On another machine, nothing proves that the killed senders have stopped.
    max_sender_pause: 15s
    contract: {request_lifetime: 10s}
  builtin:
    connector: http
    success: protocol
    url: http://127.0.0.1:2987/builtin
    rate_limit: 500/s
    doubt_timeout: 3650d
    contract: {key_retention: 3650d, lookup_lag: 0s, lookup_retention: 3650d, abort: true}
