# A frozen default was shared between streams

- **Script.** `codecs__typescript_frozen_default_is_shared_between_streams`
- **Found by** a tester of the fixes for 0.5.0 (a model).
- **How it showed.** One project was charged for another's item.
- **Cause.** `Object.isFrozen` exempted an instance from copying, but it is shallow.
- **Fix.** Only a deeply frozen instance without private fields, dates, maps, sets or buffers is shared. Any other is recreated by its codec, or refused.
- **Test.** `a frozen default with a mutable member is not shared`
- **Cost.** A shallowly frozen default that its schema cannot encode is refused. The remedy is a function that creates it.
