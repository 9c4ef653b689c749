# Images from before an outage of the store and a disable repeated effects

- **Found by** the model that fixed [its predecessor](images-repeat-effects-after-unmarked-disable.md). It had no script.
- **How it showed.** Images were taken, the store failed, and `archive disable` let effects go on. The nodes then booted from the images, with the store back. They passed the archive's check, and would have repeated those effects.
- **Cause.** The disable ended the barrier at once, so neither the images nor the store had a trace of it.
- **Fix.** A disable is first only requested. The metadata leader then writes the mark, and only its commit ends the barrier. An earlier image finds the mark and exits. An image with the request pauses its providers. The command waits for 5 s, and then answers 409 while the request stays. `--without-store` disables at once, as the operator's declaration that no earlier image will start without `--restore`.
- **Tests.** `ArchiveRestoreTest.stopsEffectsOnAnImageFromBeforeAnOutageAndADisableThatWaitedForTheStore` replaces the expected failure, whose disable no longer takes effect. `pausesProvidersAfterARebootFromADisableThatWaitsForTheStore` covers the time between the two steps. Two scripts and four tests that disable during an outage now make the declaration.
- **Cost.** A disable during an outage of the store needs an option. `Rule.MARKED_DISABLES`.

## Why the declaration cannot be avoided

In one execution, every node loses power at time T, and returns an hour later. In the other, images are taken at T, the store fails, a disable lets effects go on, and the images boot an hour after T, with the store back. The disks and the store have the same contents. So either effects never resume by themselves after a power loss, or no effect may follow a disable that the store lacks.

| Option | Result |
|---|---|
| Pause after every reboot of most nodes, also with an archive | Safe without a declaration. But every power loss then needs an operator, to protect against a rare procedure |
| Never disable without the store | A store that is lost for good would stop effects for ever |
| Record the disable outside the data directory | It covers an image of the data volume, but not one of the machine |
| **Wait for the store, unless the operator rules out such images** | Chosen. The operator who causes the ambiguity is the one who is asked |
