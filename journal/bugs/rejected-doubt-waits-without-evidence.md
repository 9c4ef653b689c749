# A doubt waited although no evidence could come

- **Found by** the audit.
- **How it showed.** At a provider with only keys, a rejection after a timeout blocked its lane for 24 to 36 h.
- **Cause.** R8 waited for `doubt_timeout` whenever the contract has keys.
- **Fix.** With `request_lifetime`, such a doubt now ends when its attempts have lapsed.
- **Not done, or wrong at first.** Without `request_lifetime` the wait stays. The first request may still be in the network or in work, and the replies are the same whether it is or not, so releasing the lane could reorder effects. The obligation waits as `in_doubt`, which `resolve --failed outcome_unknown` ends. docs/guarantees.md says so.
- **Test.** `DoubtProgressTest.givesUpOnceTheAttemptOfARejectedDoubtHasLapsed`.
- **Cost.** A changed rule, from feature version 2.

## Why the wait cannot end sooner with only keys

A's first request times out, and its resend is rejected. In one execution the first request was lost. In the other it is delayed, or the provider is working on it, and it takes effect at a time T.
A rejection speaks only for its own request, and the contract has no other call, so both look the same until T. `invalid` is false in the second. `outcome_unknown` before T sends the lane's next obligation, which then overtakes A.

So the lane has to wait for a bound on T. The contract gives none, and the operator's only bounds are `key_retention`, for the network, and `doubt_timeout`, for the provider's work. The wait is the longer of the two.
Any tighter bound is a `request_lifetime`, which ends the wait as above.

Further resends are no way out. A provider that validates a request before it checks the key rejects each of them, whether or not the first took effect.
During the wait, the obligation shows `in_doubt: true`, `withdrawn: "invalid"`, and an open attempt before the rejected one.
