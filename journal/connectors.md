# Connectors

## The problem
The effect protocol is only as true as its evidence. A layer that resends by itself, writes after its lease, or reads a proxy's 404 as "absent" causes a
duplicate that no rule above it can prevent. Users write connectors too, so the API has to make those mistakes hard.

## The shape of the API
| Option | For | Against |
|---|---|---|
| `CompletableFuture<Evidence> send(call)`, with any client inside | Vendor SDKs and any transport work | SDKs resend: stripe-node retries a closed connection once even with retries off, and Slack's client retries ten times. The lease cannot be checked at the write. A thread hand-off per call |
| The connector builds one request and reads one response (chosen) | Resends, leases, timeouts and redaction are written once. A connector is a pure function, so the conformance suite can hold a request back or invent a response without a proxy | HTTP only. No token exchange inside a call: a sidecar has to refresh a `file:` secret |

Only the second was built. The cost of "one call, one request" is that a multi-step operation needs state in its evidence: a handle or a cursor.

## Closing a connection is not enough
`request_lifetime` runs from the moment that a call is reported closed, so nothing may leave the machine after that. The test writes a request to a peer that
does not read, waits for the timeout, and only then reads.

| Close | Result |
|---|---|
| Vert.x's `close()` | It flushes first and waits for the flush. **14.2 MB of a 16 MB request arrived after the timeout was reported** |
| The channel's close, default linger | The kernel keeps sending its buffer, then an orderly end. Fails with 100 kB and with 16 MB |
| The channel's close below all handlers, `SO_LINGER` 0 (chosen) | A reset. Only what was in the peer's receive buffer arrives |

The linger time is set when the connection opens, so that it also holds on SIGKILL, and is restored for an idle close. The price is one use of a Vert.x
implementation class. The first version of the test only expected a reset, and Vert.x's close passed it; running that mutant showed it, and the test now counts bytes.

The pool is ours, over Vert.x's unpooled connections. It belongs to one event loop, reuses the newest connection, and measures idle time on the monotonic
clock at checkout, which also covers a paused process. Vert.x's own keep-alive timeout has whole seconds and runs on the wall clock. The default of 1.5 s trades
TLS handshakes for fewer doubts. A call that has waited half its timeout for a connection is not written at all.

Cost (`experiments/gateway-cost`): 17.7 to 20.8 µs of event loop CPU, system calls included, and 9.3 kB allocated per call, in four warm rounds of 200,000 calls on
a heavily shared machine. That is about 0.8 core at 40,000 calls/s. That was on Vert.x's client, which [Netty has replaced](network-path.md).

## Stripe: a key that replays a 500
Stripe caches a 500 for the key's 24 hours, so the obvious design, one key per call, blocks a lane for a day and ends in `outcome_unknown`.

- **Create.** No key at all looked right, since a stray unconfirmed intent is harmless. It is not: after a forced recovery has lost the intent's id, a second
  create gives a second intent, and so a second charge. The keys are now a fixed sequence that advances only past a *replayed* 500, so a repeat walks to the same
  intent. This needed a cursor for prepare calls.
- **Confirm.** The intent, not the key, is what prevents a second charge. The key changes every 15 s, and a lookup precedes each resend. Stripe advises
  against a new key after a 500; we found no statement on whether its later repair can race a second confirm of the same intent, and the manual lists the assumption.
- **Cancel** has no key. A refused cancel carries the intent in `error.payment_intent`, which gives the outcome in one call. Its status is 400
  (github.com/stripe-ruby-mock/stripe-ruby-mock/issues/859).
- **Refunds** have no inert stage, so a cached 500 without a refund stays unknown. The mock does not produce that case.

## Kubernetes: what the effect is
- "Failed means declined" was the first guess. A pod that ran and exited between two polls is also `Failed`, and reporting "never observed" for it would be false.
  The effect is that the container started. A pod whose node cannot tell stays unknown.
- Deleting as the abort frees the name for a late create. A gated pod under the same name is a real fence. Its 409 does not say who holds the name, so it answers
  `pending` with a handle, and the next abort call reads the pod.
- Admission runs before storage: at full quota, a repeated create gets 403 and not 409 (github.com/kubernetes/kubernetes/issues/106842). A resend alone would never learn
  of its own pod, so the contract sets `caches_errors` for a lookup first.
- A pending pod cannot be stopped atomically with the kubelet starting it, so a withdrawn one is left to finish.

## Slack and GitHub: timing only
Neither publishes a bound, so there is no default for `request_lifetime` or `lookup_lag`.

- Slack's history needs a start time, which lets our wall clock into a proof. A scan with no start is unbounded, so it starts `max_clock_skew` early.
- An unlisted Slack error is unknown, not invalid: `fatal_error` and `internal_error` are documented as possibly partial successes, and a new code could be too.
- For GitHub, the choice was a scan by creation time or the `head` filter. The filter needs no clock and usually one page. It is ignored without an owner
  (github.com/PyGithub/PyGithub/issues/3031). We could not confirm that it still matches after the branch is deleted.
- A 422 "already exists" could have triggered a lookup. But a send happens only when every earlier attempt is proved absent, so the lookup would find nothing
  and the pair would loop. It is `invalid`.

## What the tests show, and what they do not
The same author wrote the connectors and the mocks from the same sources, so they can share a misreading. The vendors' SDKs narrow that for request parameters,
paging and error classes, but not for behaviour. The conformance suite is seen to fail eight false claims.

`VendorFailureScenariosIT` replays five public incidents on a real cluster. The Crossplane case needs a lagging lookup, which Kubernetes does not have, so its Slack half covers that.

`chaos --providers vendor`, seeds 1 to 10 (40 s for the first, 45 s for the rest, on three shared cores): no violation in 159,642 obligations (132,394 fulfilled, 25,525 expired, 1,723 failed, none open).
Those counts include the standard mocks, which the same workload also calls.
