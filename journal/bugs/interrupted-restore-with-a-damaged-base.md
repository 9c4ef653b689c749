# An interrupted restore with a damaged base could not be repeated

- **Script.** `histories__interrupted_restore_with_a_damaged_base_cannot_be_repeated`
- **Found by** the tester of these fixes (a model).
- **How it showed.** Each repetition exited on the damaged chunk.
- **Cause.** It planned from the history of its first try, and the choice of bases was copied only between equal parents.
- **Fix.** It is copied in that case too.
- **Test.** Only the script.
- **Cost.** None.
