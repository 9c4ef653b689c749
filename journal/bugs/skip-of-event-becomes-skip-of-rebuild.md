# A skip of a failed event is applied as a skip of the rebuild

- **Found by:** the tester of the core (a model), twice on real processes. 0.2.0 has no such decision.
- **How it shows:** Rolled-back code has rebuilt a state, and then parks at an event. An operator lists that failure. The higher version returns, and parks at the same offset for the choice of a state.
  The operator's skip gets 200 and is recorded as `skip_rebuild`, so the event runs. It would also have run after a deploy without such a choice, and the skip would then have got 409.
- **Cause:** A skip or retry names only the offset, so it is the same request as that of an operator who has read the second failure. By reading, the park for a registration of 0.1.0 shares this.
- **Not tried:** No rule in the node can tell the two requests apart. They need a field that names the failure, in the HTTP API, the client, the CLI, the console and the test kit. It is safe by default only if decisions require it,
  which changes their documented commands. It was found too late to have that tested.
- **Test:** `MixedCodeTest.skipOfAFailedEventDoesNotDecideOnARebuild`, expected to fail.
- **Closed in 0.4.0:** A decision about a rebuild must name the `failure_id`. `MixedCodeTest.skipOfAFailedEventDoesNotDecideOnARebuild` passes.
