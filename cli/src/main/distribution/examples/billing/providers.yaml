# Sends the charges through LedgerConnector. The URL is that of `MockLedger 9001`.
providers:
  payments:
    connector: ledger
    url: http://127.0.0.1:9001
    token: env:LEDGER_TOKEN
    rate_limit: 100/s
