# A rerun charged an order whose shipment was cancelled

`repro/reruns__rerun_charges_an_order_whose_shipment_was_cancelled.py`, from the tester of the fixes to reruns (a model).

**How it showed.** Another processor had cancelled the shipment at the decline.

**Cause.** A cancellation did not count as the follow-up of an outcome.

**Fix.** It does if it finds an open obligation or a pending timer.

**Test.** `LaterOutputTest.cancellationFollowsUpAnOutcome`.

**Cost.** Such an event is refused as `followed_up`. Cancellations of earlier releases, and those at ordinary later events, are not recorded.
