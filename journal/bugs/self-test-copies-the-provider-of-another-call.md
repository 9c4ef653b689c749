# The audit's self-test copied the provider of another call

A bug of a test, which one run of `bin/test` showed. Release 0.4.0 has it too.

**How it showed.** The self-test of `ledger` ended with `KeyError: 'account'`, although its record had no violation.

**Cause.** The case of a rejected doubt copies the record's first send. If that went to the provider `limited`, the check of the limits looked for an account that the obligation lacks.

**Fix.** The copy has the case's own provider. The self-test passes on the record on which it had failed.
