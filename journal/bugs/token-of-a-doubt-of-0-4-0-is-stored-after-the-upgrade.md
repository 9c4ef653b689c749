# The token of a doubt of 0.4.0 was stored after the upgrade

- **Script.** `replies__token_of_a_doubt_of_0_4_0_is_stored_after_the_upgrade`
- **Found by** the replies tester (a model). Release 0.4.0 has it too.
- **How it showed.** A replayed reply put the first attempt's resolved token into the stream.
- **Cause.** Attempts below feature version 4 have no digest, so a new process cannot find their token.
- **Fix.** An obligation records that an attempt was open before its first digest. If its account uses a resolver and another process has made an open attempt, a reply's result is stored as empty and abridged, and its message has only the status.
- **Options that lost.** The usual abridged result keeps short fields, and the token can be one. Ignoring the sender would drop the result of every polled job until version 4 is committed.
- **Not done.** A reply's `code` and handle are kept, because processors and polls need them. Cleanup calls, and attempts that a restore has lost, are not covered.
- **Test.** `UnknownTokenTest` and `ResolverTest.omitsTheTextOfAReplyThatCanHaveAnUnknownToken`, seen to fail without the fix.
- **Cost.** Such calls that are in doubt or pending during the upgrade lose their result, even if the provider echoes nothing, and `result()` throws. One field, from feature version 4.
