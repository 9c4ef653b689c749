# A longer route kept a node sick until it restarted

- **Source:** a model's reading of [the fix for lossy links](node-with-a-lossy-link-keeps-its-leaders.md), which caused it. No release has it, and it has no script.
- **Symptom:** a node whose round trips rose by 25 ms for good, to four times those of the others, never led again. A node that had started on the same route was healthy.
- **Cause:** the baseline in `LinkDelays` was the shortest round trip since either process had started.
- **Fix:** after each 3,000 round trips, which take ten minutes, their shortest becomes the baseline. That is skipped if over 1% of them exceeded the link's delay by 100 ms, as a retransmission does.
- **Rejected:** an unconditional expiry, after which a lossy node would alternate between sick and healthy. An expiry in each controller, since one that has just started would disagree with the others.
- **Tests:** `HealthTrackerTest.nodeWhoseRouteStaysLongerIsHealthyWithinTwentyOneMinutes`, and its control `nodeWhoseLinkStaysLossyStaysUnhealthy`. The fix has run only in virtual time, and the limits of 1% and 100 ms are not measured.
- **Cost:** a link that loses fewer round trips is then found only by its slow commits. A node whose load delays over 1% of its round trips that much stays sick until a window has fewer.
