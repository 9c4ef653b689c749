# A doubt waited although no evidence could come

- **Found by** the audit.
- **How it showed.** At a provider with only keys, a rejection after a timeout blocked its lane for 24 to 36 h.
- **Cause.** R8 waited for `doubt_timeout` whenever the contract has keys.
- **Fix.** With `request_lifetime`, such a doubt now ends when its attempts have lapsed.
- **Not done, or wrong at first.** Without `request_lifetime` the wait stays. The first request may still be in the network or in work, and the replies are the same whether it is or not, so releasing the lane could reorder effects. The obligation waits as `in_doubt`, which `resolve --failed outcome_unknown` ends. docs/guarantees.md says so.
- **Test.** `DoubtProgressTest.givesUpOnceTheAttemptOfARejectedDoubtHasLapsed`.
- **Cost.** A changed rule, from feature version 2.
