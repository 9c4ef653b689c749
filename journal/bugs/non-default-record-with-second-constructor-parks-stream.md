# A NON_DEFAULT record with a constructor without parameters cannot be read back (open)

- **Script:** `json__non_default_record_with_second_constructor_parks_stream`, expected to fail
- **Found by:** a tester of the binding's fixes (a model). 0.2.0 has it too.
- **How it shows:** `emitEvent` accepts the record, `dataAs` throws, and the stream parks.
- **Cause:** Jackson omits that constructor's values, so a missing primitive [is not read as 0](null-boxed-component-with-non-default-reads-as-zero.md). The failed read-back counts as a write-only class.
- **Not tried:** reading the missing component from an instance of that constructor.
