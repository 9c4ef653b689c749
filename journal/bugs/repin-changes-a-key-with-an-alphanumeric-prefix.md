# A repin changed a key with an alphanumeric prefix

- **Script.** `repairs__repin_changes_a_key_with_an_alphanumeric_prefix`
- **Found by** the tester of the later fixes to replies (a model).
- **How it showed.** The charge was repeated under the new key.
- **Cause.** The rendered header was searched for the obligation's values, which counted only between characters that are not alphanumeric.
- **Fix.** For `rest`, a changed header also refuses the repin if its pinned or current template has a placeholder other than `{token}`.
- **Test.** `RestConnectorTest.repinRejectsAChangedHeaderWithAPlaceholder`
- **Cost.** Such a header cannot be changed by a repin, even if it is no key. Other connectors have no templates, so only the search covers them.
