# With 60,000 accounts, one change stalled every stream

- **Found by** the tester of the core (a model). Releases 0.2.0 and 0.3.0 have it. `surety bench account-change` replaces its script.
- **Test:** `AccountChangeTest.changeOfOneAccountDoesNotProposeAllOthers`, and `StoredAccountsTest`.
- **How it showed:** On six shared cores, adding one account delayed appends by 1 to 16 s, and once deposed leaders. Nothing was lost.
- **Cause:** Each change of the configuration was an entry of 4 MB in every partition. Each replica compared all accounts and encoded its header again, on its event loop.
- **Tried:** [Parsing each provider once](many-accounts-exhaust-node-heap.md). The script still failed, with 0.4, 2.3 and 1.4 s against its limit of 1.5 s (one run, on a busy machine).
- **Fix:** [Account tables](../account-tables.md), from feature version 3.
