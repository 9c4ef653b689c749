# Stripe would refuse every confirmation

- **Script.** `connectors__stripe_rejects_every_confirmation`
- **Found by** the connectors tester (a model).
- **How it showed.** A mock that follows Stripe's changelog of 2023-08-16 refused every charge. No live service was called.
- **Cause.** The intent has `automatic_payment_methods`, and its confirmation had `error_on_requires_action`.
- **Fix.** The confirmation omits it. An intent in `requires_action` was already cancelled and declined. `StripeChargeMock` has the rule.
- **Test.** `VendorConnectorsTest.stripeConfirmsWithoutAParameterThatAutomaticPaymentMethodsForbid`, `ConformanceTest.stripeChargeConforms`
- **Cost.** During an upgrade, a repeated confirmation can get `idempotency_error` until its key changes, within 15 s.
