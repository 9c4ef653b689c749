# The simulated operator hid stuck obligations

An independent reader (a model) noted that it repinned every obligation with a revoked secret every 10 s, from the checker's own state.
So an obligation that was stuck without showing why still settled.

It now asks the cluster for the obligation, and repins only one that waits as `outdated_settings`, as a real operator must. Seeds 0 to 2,999 passed with that.
