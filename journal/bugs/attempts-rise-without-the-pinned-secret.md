# The attempt count rose while no request could be made

- **Found by** a model tester of the [platform example](../platform-example.md#what-a-user-stumbles-on). Release 0.3.0 has it for a secret behind a reference.
- **How it showed:** An obligation in doubt waited as `outdated_settings` after its resolver's `account_id` changed. It had 21 attempts, and the provider had seen 5 requests.
- **Cause:** Each retry committed an attempt, and only then did the gateway find that it lacks the pinned secret. A change of leader would have made such an attempt a doubt of its own.
- **Fix:** The leader asks the gateway first. After one attempt, whose evidence names the cause, a retry only refreshes the token and records nothing.
- **Rejected:** Recording that retry's reply. It has the number of the last attempt, so it could close an attempt that was really sent.
- **Unchanged:** Where the node still has the old URL or secret, each retry is a real request, at most every 30 s, and counts.
- **Tests:** `SettingsChangeTest.startsNoFurtherAttemptWhileTheNodeLacksThePinnedSecret`, `ResolverTest.pinsADoubtToTheAccountIdAndNotToTheToken`.
