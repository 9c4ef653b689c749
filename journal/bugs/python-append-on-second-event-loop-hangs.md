# A Python append on a second event loop hung

- **Script.** None. The tester's note is named `reports__python_append_on_second_event_loop_hangs`.
- **Found by** a tester of 0.4.0 (a model).
- **How it showed.** The second `asyncio.run` never ended.
- **Cause.** The session raised `RuntimeError` in a task that completed its futures only for `SuretyError`.
- **Fix.** The client raises at once on another loop. Any other exception fails the stream's queued appends.
- **Test.** `test_a_client_refuses_another_process_or_event_loop_and_still_serves_its_own` and `test_a_malformed_result_fails_the_append`
- **Cost.** None.
