# An unreadable rejection was fulfilled by its status

- **Script.** `connectors__unreadable_rejection_is_fulfilled_by_its_status`
- **Found by** the connectors tester (a model).
- **How it showed.** `{"ok":false,"x":NaN}` was fulfilled, and a found charge counted as absent.
- **Cause.** A pointer rule that could not be evaluated counted as one that does not match.
- **Fix.** If a pointer rule of another meaning covers the status, and the body is unreadable or may have lost the value to pruning, the reply proves nothing. `http` does the same for an unreadable body that contains a protocol state.
- **Test.** `RestConnectorTest.readsOnlyWhatIsDeclared` and `valueThatPruningMayHaveDroppedProvesNothing`, `ReplyBodyTest.takesNoUnreadableDeclineForASuccess`
- **Cost.** An API that answers a success with plain text needs `statuses` on its pointer rules for errors.
