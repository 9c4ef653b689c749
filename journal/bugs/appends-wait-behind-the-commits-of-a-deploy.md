# Appends waited behind the commits of a deploy

- **Source:** a known issue of 0.4.0, seen by a model in `deploy-production` on two cores. It has no script.
- **Symptom:** once a partition's log was 5 s behind after a deploy, appends got 429 or 503.
- **Cause:** an admitted append joined the end of the log's one queue, behind up to 32,768 commits, and admission refused appends by the age of that queue.
- **Fix:** while more than an entry is queued after a deploy, appends go first for up to half of each entry. That equals an earlier arrival, so they may also pass a command without a stream. If the queue is a deploy's, admission looks only at how long appends have waited in it.
- **Test:** `OverloadTest.refusesNoAppendOfADeployWhoseCommitsDelayTheLog`, which was expected to fail.
- **Cost:** a backlog of commits gets as little as half of each entry. An append above 512 KiB still waits for its turn, and so do those behind it.
