# A provider's message made replicas diverge

- **Source:** `crashes__provider_message_makes_replicas_diverge`. Found by the crash tester (a model).
- **Symptom:** a message with an unpaired surrogate made the scrub rebuild a healthy replica.
- **Cause:** the leader applied the command that it built, and followers its encoding, in which the surrogate is "?".
- **Fix:** `CommandBatcher` encodes and decodes the commands that carry text of providers and operators, so it covers every field of them.
- **Test:** `EntryCostTest.proposesWhatFollowersDecode`.
- **Cost:** one more encoding of each piece of evidence. Not measured.
