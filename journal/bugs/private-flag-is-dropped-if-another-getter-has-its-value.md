# A private flag was dropped if another getter had its value

- **Script:** `deploys__private_flag_is_dropped_if_another_getter_has_its_value`
- **Found by:** the tester of the binding's fixes (a model). 0.2.0 had it too.
- **How it showed:** `refund` was lost, because `isValid()` was true too.
- **Cause:** To keep accepting a getter of another name, [the first fix](emitted-event-silently-drops-private-field.md) took an equal value as proof. That was a guess.
- **Fix:** Only the same object counts, and never a scalar or a constant.
- **Test:** `SilentChangeTest.refusesAPrivateFlagThatAnotherGetterEqualsByChance`.
- **Cost:** In a class that Jackson cannot construct, a scalar field behind a getter of another name needs `@JsonIgnore`.
