# State with an inner class parks its stream

**[Closed in 0.4.0](../json-omits-only-nulls.md).** The class is refused with the remedy. `BeanPropertyTest.refusesAnInnerClassWithAPrimitive`. The rest describes 0.3.0.

- **Script:** `json__state_with_an_inner_class_parks_stream`
- **Found by:** the tester of clients and connectors (a model). For state it is a regression against 0.2.0. For data, 0.2.0 has it too.
- **How it shows:** State with a non-static inner class that has a primitive field cannot be stored or read.
- **Cause:** `RequiredPrimitives` wraps the class's deserializer, and Jackson passes the enclosing instance only to an unwrapped one.
- **Failed attempt:** Leaving an inner class unwrapped stored the state, but input that lacked the primitive was then silently accepted.
  That replaces an error with a wrong 0, so it was undone. `BeanPropertyTest.refusesAMissingPrimitiveOfAnInnerClass` fails with that attempt.
- **Workaround:** Make the class static, or box the field. The changelog has the upgrade step.
- **Test:** `BeanPropertyTest.storesAnInnerClassWithAPrimitive`, expected to fail.
