# An account kept a copy of `per_account`

Script: `effects__account_does_not_inherit_changed_limit`.

- **Found by** the effects tester (a model).
- **How it showed.** 8 calls ran at a limit of 1.
- **Cause.** The parser copied the half that the account does not set.
- **Fix.** It marks that half as inherited, and `ScopeLimit` takes it from the current `per_account`. The copy stays, for older nodes.
- **Test.** `NestedLimitTest.accountInheritsTheCurrentConcurrencyBesideItsOwnRate`.
- **Cost.** An account that an earlier release stored keeps its copy until it is set or applied again.
