# A set lost its comparator under `Set`

- **Script:** `processors__sorted_set_in_state_silently_loses_its_comparator`
- **Found by:** the processor tester (a model)
- **How it showed:** A case-insensitive `TreeSet` came back case-sensitive, and one user got two credits.
- **Cause:** Sets of scalars were not read back. Beyond the tester's diagnosis, the comparison also accepted any unsorted copy, so maps and record components had the same fault.
- **Fix:** Sets are read back, and a comparator must survive. The spliterator shows the comparator of an unmodifiable view. A heap must come back as a heap.
- **Test:** `SilentChangeTest.refusesAContainerThatLosesItsOrderUnderItsInterface`.
- **Cost:** One more parse for each `set` of a set. Not measured.
