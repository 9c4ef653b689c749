# A refund's replayed refusal made it invalid

- **Found by** a review of the source (by a model).
- **How it showed.** Stripe replays `balance_insufficient` under its key after the correction, and the success of other refunds then made it `invalid`.
- **Cause.** A replay counted as a current refusal.
- **Fix.** It delays only that refund, as it already did for a charge.
- **Not done, or wrong at first.** A new key would be faster, but a restore forgets which key was used.
- **Test.** `VendorConnectorsTest.stripeTakesNoReplayedRefusalOfARefundForACurrentOne`
- **Cost.** The refund blocks its lane until Stripe prunes the key, until it is cancelled, or for [a shorter `refusal_timeout`](refused-refund-ignores-refusal-timeout.md).
