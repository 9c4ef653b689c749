# A busy stream never gets a connection

- **Found by** a run of `zone-loss` on separate machines, and a reader of its metrics (a model). It has no script.
- **How it showed.** About 6 of 50,000 probes had their effect after 58 s, when 99% had it after 3.7 s. Their attempts were repeated about every 7 s, and none was sent.
- **Cause.** A stream went to the end of the round for a connection whenever one of its calls left the queue, also by a timeout. If its calls timed out more often than a round took, it was never served. Release 0.4.0 has that too. **That this caused the 58 s is a guess:** the calls' error messages were not kept, and the run was not repeated.
- **Fix.** Only a call that gets a connection, or a failed attempt to connect, ends its stream's turn.
- **Test.** `ConnectionWaitersTest.streamKeepsItsPositionWhenACallTimesOut`.
- **Cost.** None measured.
