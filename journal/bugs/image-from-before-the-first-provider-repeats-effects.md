# An image from before the first provider repeated effects

- **Script.** `leads__image_from_before_the_first_provider_repeats_effects`
- **Found by** the tester of the leads (a model).
- **How it showed.** Three nodes booted from such images, added the provider unpaused, and charged again.
- **Cause.** An unproved start without providers recorded nothing.
- **Fix.** The metadata records that start. The first providers then start paused, with the usual question about the disks.
- **Not done, or wrong at first.** Awaiting the confirmation at once would also have stopped sent events and `archive enable`, with no provider to resume.
- **Test.** `UnprovedStartTest.pausesTheFirstProviderThatFollowsAReboot`
- **Cost.** A cluster that was rebooted as a whole before it had any provider needs `providers resume` once, even if it has no events.
