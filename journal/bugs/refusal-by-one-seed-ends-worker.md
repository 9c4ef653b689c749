# One seed's 401 ended a starting worker

- **Found by:** A model, by reading the source.
- **Script:** None; it was a lead.
- **How it showed:** In a test with two seeds, the worker exited because one refused its token while the other was briefly unavailable.
- **Cause:** Any refusal of the token before the first acceptance was fatal, although a node can have an old token list or belong to another cluster.
- **Fix:** It is fatal only once every URL of `--nodes` has refused the token. Until then it is logged and retried.
- **Failed attempts and rejected fixes:** None.
- **Test:** `WorkerGatewayTest.refusalOfTheTokenByOneSeedIsNotFatal`.
- **Cost:** With a wrong token and an unreachable seed, a worker logs the refusal and stays unready instead of exiting.
