# An expired charge left its intent confirmable

- **Script.** `connectors__expired_charge_leaves_its_intent_confirmable`
- **Found by** the connectors tester (a model).
- **How it showed.** After a 429, a TTL or a cancel sent no cancel to Stripe.
- **Cause.** An obligation without an open attempt settles without a call.
- **Fix.** For a contract with `prepare` and `abort`, an `expired` or `invalid` outcome without a possible effect schedules an abort in the index of cleanups.
- **Not done, or wrong at first.** An abort before the outcome would make expiry depend on Stripe. A `cleanup` in the contract would cost a call for each charge, and would not reach stored providers. An intent whose id never arrived is not cancelled.
- **Test.** `CleanupTest.abortsAPreparedObjectThatExpiresUnused`
- **Cost.** One call for each such outcome. A changed rule, from feature version 2.
