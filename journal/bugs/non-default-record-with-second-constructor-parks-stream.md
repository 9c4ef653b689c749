# A NON_DEFAULT record with a constructor without parameters cannot be read back

**[Closed in 0.4.0](../json-omits-only-nulls.md).** Every component is written. `OmittedValueTest.keepsAPrimitiveThatHasTheValueOfTheConstructorWithoutParameters`. The rest describes 0.3.0.

- **Script:** `json__non_default_record_with_second_constructor_parks_stream`, expected to fail
- **Found by:** a tester of the binding's fixes (a model). 0.2.0 has it too.
- **How it showed:** `emitEvent` accepted the record, `dataAs` threw, and the stream parked. A sibling was silent: a reference that equalled that constructor's value, such as `"usd"`, came back as null.
- **Cause:** Jackson omits that constructor's values when it writes, but reads through the canonical constructor. The failed read-back counted as a write-only class.
- **Fix, undone:** `OmittedParameters` took each such missing parameter from a new instance of that constructor, also for a class with `@JsonCreator`. Jackson writes a null explicitly if the default is not null, so the JSON is unambiguous.
- **Rejected:** Supplying only primitives, and refusing such a reference. A stored event that omits both would have changed from an error to a silent null.
- **Why it was undone:** It caused three regressions. A missing id got the constructor's `UUID.randomUUID()`, [`AS_EMPTY` failed](nulls-as-empty-fails-for-a-non-default-record.md), and [stored state changed its date](state-with-todays-date-as-default-changes-silently.md). No reader can tell whether the writer's constructor returned the same values.
- **Now:** An omitted primitive makes `dataAs` throw, as in 0.2.0. The silent sibling stays fixed: [a reference that comes back as null is refused](value-in-data-silently-comes-back-as-null.md).
- **Test:** `OmittedValueTest.readsAnOmittedPrimitiveAsTheValueOfTheConstructorWithoutParameters` is expected to fail. `ReadBackTest.doesNotReadAnOmittedDefaultOfAConstructorAsZero` expects an error again.
