# A processor whose deploy a restore had lost skipped new events

- **Script.** `recovery__processor_of_lost_deploy_skips_new_events`. It has one new step, `recovery confirm-deploys`, whose failure it ignores so that it still runs on 0.4.0.
- **Found by** the tester of backups and recovery (a model).
- **How it showed.** An order that the restored cluster had acknowledged was never processed, and nothing recorded the skip.
- **Cause.** The backup lacked a `LATEST` processor. Its worker registered it as a new one, which starts after every append since the recovery.
- **Fix.** After every recovery, an unknown `LATEST` processor waits until an operator names the deployed processors. A named one starts at the recovery. See [the design](../deploys-lost-by-a-restore.md).
- **Tests.** `LostDeployTest` and `DeployConfirmationTest`.
- **Cost.** One more step after every restore or forced recovery. Until it is taken, no new `LATEST` processor is registered and no record since the recovery is trimmed. Meanwhile each head has one more number. `Rule.CONFIRMED_DEPLOYS`.
