# One large reply ended the node at every start

- **Script.** `connectors__one_large_reply_ends_the_node_at_every_start`
- **Found by** the connectors tester (a model).
- **How it showed.** A 7 MB reply of small objects exhausted a heap of 256 MiB.
- **Cause.** Its tree is up to 50 times its size, and the result was copied before its size was checked.
- **Fix.** `JsonPruner` cuts a body to 100,000 values before any tree is built. It cuts only what is too long for a result, and such a body never proves absence. The size check precedes the copy.
- **Not done, or wrong at first.** A parse that fails at the bound would lose the state. The tree is still outside the reservation; each event loop has at most one.
- **Test.** `ReplyBodyTest.boundsTheTreeOfALargeReplyAndKeepsItsStateAndId`
- **Cost.** One more scan of a body over 100,000 characters; not measured.
