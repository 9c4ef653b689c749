# Five crashing events slow other handlers to one a second (not reproduced)

- **Lead:** from a tester of the workers' fixes (a model), without a script.
- **Runs:** One supervised worker had five events that end the JVM, and another processor with 10 events a second that each block for 2 s. In a second run, 300 more arrived with the crashing ones.
- **Result:** With 32 and 21 crashes, the other processor completed 52 to 134 events in each 10 s of the load after the first, which had 22 and 25, and lost none. The medians were 2.2 and 2.0 s, and the longest waits 47 and 29 s.
- **What the report probably saw:** Only events that ran during three crashes become `SERIAL`, and a worker starts one slow event of that level each second. That is [the documented isolation](../../docs/reference/worker-protocol.md#isolation), and new events run beside it.
