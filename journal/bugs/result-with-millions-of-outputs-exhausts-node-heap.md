# A result with millions of outputs exhausted a node's heap

- **Script:** `bounds__result_with_millions_of_outputs_exhausts_node_heap`. **Found by** a model that read the source.
- **How it showed:** A worker of another SDK answered 200 events with 10,000 emitted events each, in 10 MB. A node of 256 MiB exited. With two million attributes instead, it survived one run.
- **Cause:** Only our own worker ends a delivery at 10,000 outputs. The node parsed a whole message before any budget counted it.
- **Fix:** The node counts outputs and attributes in the encoding, and parses at most an eighth of its heap for one message, at 160 bytes each. A result that does not fit beside earlier ones counts as declined.
  One that alone is too large counts as invalid, so its events are delivered singly, and only an event that is still too large fails.
- **Tests:** `LargeStateMessagesTest.parsesNoMoreOutputsAndAttributesThanItsLimit` and `EncodedStateTest.deliversTheEventsOfAnUnparsedResultSinglyAndFailsOnlyASingleOne`.
- **Cost:** One more pass over a message of 64 KiB or more, not measured. One event can emit about 210,000 attributes at 256 MiB, and 1.7 million at the default heap, where 16 MiB could hold 2.4 million.
