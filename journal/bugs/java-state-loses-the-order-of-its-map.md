# Java's state lost the order of a map

- **Script.** `kits__java_state_loses_the_order_of_its_map`
- **Found by** the tester of the SDKs and kits (a model).
- **How it showed.** A payment settled March instead of January, and a busy sandbox was deleted instead of an idle one.
- **Cause.** A `TreeMap` under `Map` and a map in access order were read back equal, but in insertion order, which shows only at the next change.
- **Fix.** A sorted map or set under its interface is written with a tab after its opening bracket, and is read as a `TreeMap` or `TreeSet` again. Other readers ignore the tab. A map in access order and a queue that loses its capacity are refused. Refusing the `TreeMap` too was built first, and stopped the harmless control of `limits__deploy_with_many_state_keys_never_resumes`. Values of 0.4.0 have no mark. Another language drops it, and it is not read under `Object` or where Jackson buffers tokens. An `EnumSet` under `Set` still becomes a set in insertion order.
- **Test.** `SilentChangeTest.keepsASortedMapOrSetSortedUnderItsInterface` and `refusesAContainerThatLosesItsOrderUnderItsInterface`, and `UnknownFieldsTest.keepsAMapSortedWhileItKeepsAField`
- **Cost.** Such a value is written and read back twice at each `set`. Each decoding by Jackson first looks for a tab.
