# A lost map in a wrapped class was not refused

- **Script:** `json__lost_map_in_a_wrapped_class_is_not_refused`
- **Found by:** the tester of clients and connectors (a model). 0.2.0 has it too.
- **How it showed:** Data with a `WRAPPER_OBJECT` type id or the shape `ARRAY` was accepted, although its map came back as null.
- **Cause:** Every map that was missing at the top level of its owner's JSON counted as omitted by `@JsonInclude`.
- **Fix:** It counts only if its property has a `content` inclusion or `@JsonAnyGetter`.
- **Unchanged:** With the shape `ARRAY`, a map with a `content` inclusion is still not checked for this loss.
- **Test:** `LostValueTest.refusesALostMapInAWrappedClassOrAnArray`, seen to fail without the fix.
- **Cost:** Such data now fails its event.
