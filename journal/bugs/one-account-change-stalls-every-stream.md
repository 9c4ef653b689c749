# With 60,000 accounts, one change stalls every stream (open)

- **Script:** `core__one_account_change_stalls_every_stream`. It measures time, and can pass on an idle machine. **Found by** the tester of the core (a model). Release 0.2.0 has it too.
- **Test:** `AccountChangeTest.changeOfOneAccountDoesNotProposeAllOthers`, which is expected to fail.
- **How it shows:** On six shared cores, adding one account delayed appends by 1 to 16 s, and once deposed leaders. Nothing is lost.
- **Cause:** Each change of the configuration is an entry of 4 MB in every partition. Each replica compares all accounts and encodes its header again, on its event loop.
- **Tried:** A node now [parses each provider once](many-accounts-exhaust-node-heap.md). The script still failed, with 0.4, 2.3 and 1.4 s against its limit of 1.5 s (one run, on a busy machine).
- **Left to try:** Propose only the changed accounts, and store accounts under keys of their own. That changes the log and the storage format, and there was no time to test it.
