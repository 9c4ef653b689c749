# A restore does not notice a secret of another account (open)

- **Script:** `restore__replaced_secret_of_another_account_charges_twice`, which still fails. **Found by** a model that checked the arguments in [What no restore can know](what-no-restore-can-know.md).
- **How it showed:** The backup had an unsent charge, which then went to account A. The token file got account B's token, and the restored cluster charged B too.
- **Cause:** A secret's hash is stored only with an obligation's first attempt. The backup has none for unsent work, although the manual said that a differing account is noticed.
- **Why it is open:** Not attempted. A fix has to replicate each account's hash whenever a node reads a new value, and hold restored work for a `repin`. A hash from a partition's last call would not do, since there may have been none.
- **Remedy:** The manual now tells the operator to put the old secret back before the resume.
