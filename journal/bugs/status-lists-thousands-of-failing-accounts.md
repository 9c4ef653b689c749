# A node's status grew to thousands of failing accounts

- **Found by:** a tester (a model), by reading. No release has it.
- **How it showed:** With 4,000 accounts that fail one after another, the status listed all of them. Nodes exchange it continuously, and the controller compares each entry with every entry of the other nodes. It was not run on real processes.
- **Cause:** A status has the 16 newest failing accounts, and those that any status lists as failing. So an account stayed listed for as long as it failed.
- **Fix:** A status has at most 256 failing accounts, the newest ones.
- **Rejected:** Listing only the 16 newest. Another node needs over a second to vouch for an account, and while many accounts fail, each would be displaced before that.
- **Test:** `CallTrackerTest`.
- **Cost:** A fault that concerns only an older account is not seen while 256 newer ones fail.
