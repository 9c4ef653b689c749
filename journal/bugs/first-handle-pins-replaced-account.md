# A first handle pinned a replaced account

- **Found by** the simulation of a submission that was not released.
- **How it showed.** A duplicate after a restore, whose copy showed only the new account.
- **Cause.** A handle from a prepare call that spanned a change of settings pinned the old ones.
- **Fix.** From feature version 2 such a handle is dropped, and a former leader forwards none.
- **Test.** `PinnedSettingsTest.preparesAgainIfTheAccountChangesDuringThePrepareCall`.
- **Cost.** One more inert object at the provider.
