# A rerun repeated the effect of a timer or emitted event from before the upgrade

No script. Left open by [the first fix](rerun-ignores-effect-of-emitted-event.md), whose author (a model) wrote the test.

**How it showed.** Code that now charges directly was run again for an event that had set a timer under 0.2.0.

**Cause.** Entries before feature version 2 stored nothing about an event's timers and emitted events.

**Fix.** A rerun refuses an event from before that version as `predates_upgrade` if its stream has a later emitted event of a declared type, or a fired or
pending timer of the processor, that is from before it too. The search continues across pages, and reads each stream once.

**Test.** `RerunTest.refusesAnEventWhoseTimerPredatesFeatureVersion2` and `refusesOnlyEventsBeforeAnUnmarkedEventOrFiredTimer`.

**Cost.** It refuses also events that did not cause that output, and those whose new run keeps it. Three fields of the page token. Speed not measured.
