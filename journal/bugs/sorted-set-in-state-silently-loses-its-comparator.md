# A set lost its comparator under `Set`

- **Script:** `processors__sorted_set_in_state_silently_loses_its_comparator`, and `clients__state_silently_loses_pattern_flags_and_map_comparator`
- **Found by:** the processor tester (a model). The client tester (a model) found the same for maps, and for the flags of a `Pattern`
- **How it showed:** A case-insensitive `TreeSet` came back case-sensitive, and one user got two credits.
- **Cause:** Sets of scalars were not read back. Beyond the tester's diagnosis, the comparison also accepted any unsorted copy, so maps and record components had the same fault.
- **Fix:** Sets are read back, and a comparator must survive. The spliterator shows the comparator of an unmodifiable view. A heap must come back as a heap, and a `Pattern` with its flags. A set or map in natural order is still accepted under its interface: it comes back equal and in that order.
- **Test:** `SilentChangeTest.refusesAContainerThatLosesItsOrderUnderItsInterface` and `refusesAPatternWhoseFlagsAreNotInItsText`.
- **Cost:** One more parse for each `set` of a set. Not measured.
