# A revert dropped an element of a list, and a fee was repeated

`repro/reruns__revert_drops_a_list_element_and_repeats_a_fee.py`, from the tester of the fixes to reruns (a model).

**How it showed.** The state listed the charged items, and no build parked after the revert.

**Cause.** Only keys and field names counted.

**Fix.** An array's length and its scalar elements count too.

**Test.** `DroppedStateTest.nextBuildIsParkedIfARerunHasDroppedAKeyOrAField`.

**Cost.** A fix that changes a list of scalars parks the next build. A flag that goes from true to false still does not.
