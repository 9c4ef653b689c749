# 60,000 accounts exhausted a small heap at every start

- **Script:** `core__many_accounts_exhaust_node_heap`. **Found by** the tester of the core (a model). Release 0.2.0 has it too.
- **How it showed:** A node of 256 MiB accepted a configuration of 3.4 MB, and then ended with `OutOfMemoryError` in each start.
- **Cause:** Each replica parsed its own copy of the configuration, at about 500 bytes for each account.
- **Fix:** `SharedProviders` parses every message of 64 KiB or more that can contain a provider, and reuses the object of an equal encoding. It does so while parsing, because replicas that start together would otherwise each hold a copy for a moment.
  The script passes with one node and with three.
- **Rejected fix:** Refusing such a change would not help a configuration that is already stored.
- **Since feature version 3:** Replicas share the chunks of an [account table](../account-tables.md) instead.
- **Test:** `SharedProvidersTest`.
- **Cost:** A SHA-256 of each provider of 1 KiB or more, and a pass over the fields of each large message. Not measured.
