# Queued appends overtook one that was refused for the token

- **Script.** `sdks__queued_appends_overtake_those_refused_for_the_token`
- **Found by** a tester of 0.4.0 (a model).
- **How it showed.** After a 401, the Python and TypeScript clients stored events 1 to 199 before event 0.
- **Cause.** Every final status counted as the event's own fault.
- **Fix.** As in Java, an append fails alone only for 400, 409 or 413, and only if no earlier attempt may have taken effect.
- **Test.** "no append overtakes" in `test_client.py` and `client.test.ts`
- **Cost.** None.
