# A Slack page of large messages hid the key

- **Script:** `connectors__slack_page_of_block_messages_hides_the_key`
- **Found by:** the tester of the connectors' fixes (a model). No release had it.
- **How it showed:** A posted message was never found among 200 with many blocks.
- **Cause:** The page passed the new bound on JSON values, and was pruned.
- **Fix:** A page has 50 messages. That alone failed against a server that ignores `limit`, so a pruned page also keeps half of the bound for its list.
- **Test:** The script, which `bin/test` runs.
- **Cost:** A busy channel takes four times as many requests. Messages of over 2,000 values each still prove no absence.
