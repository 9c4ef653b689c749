# An emit loop never ends (open)

- **Source:** known bug 35, reproduced by a model with `crashes__emit_loop_never_ends`.
- **Cause:** an emitted event is ordinary input, and nothing bounds how many descend from one event.
- **Considered:** a limit on the depth must be in the thousands to keep the processors that page through work by emitting, and a loop that doubles fills the disk long before that. A limit on the descendants needs a counter for each source event, and would park valid programs. Neither was built.
- **Remedy:** `surety processors pause`.
