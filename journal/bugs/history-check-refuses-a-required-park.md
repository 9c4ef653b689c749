# The history checker refused a park that the manual requires

- **Found by:** `history_load.py --nodes 5`, and a model that read the record.
- **How it showed:** 132 `healthy_event_parked` after the versions 1, 4, 2, 3 and 4. Version 4 had caused effects, 2 has another `stateVersion`, and 3 rebuilt the state that 4 then got.
- **Cause:** The checker knew only a rerun as the reason for a rebuild by older code.
- **Fix:** It also accepts that order: a version, one with another `stateVersion`, and a lower one with the first `stateVersion`. The order 1, 4, 3, 4 of [the unneeded park](interrupted-rebuild-parks-newer-code.md) is still refused.
- **Test:** That record now passes. The simulation's `RebuildChecker` checks these parks for each stream.
