# A second deploy without a worker dropped waiting events

**Found by** the simulation, in seed 431001 at `12ff3f72`, as `event is lost by a commit`. The rule is [new in feature version 4](added-type-runs-earlier-events-of-a-backlog.md), so no release has the bug.

**How it showed.** An event of an undeclared type was appended while no worker ran. One deploy changed only the state version, the stream got another event, and a second deploy added the type. Its worker was the next to run, and processed the later event but omitted the earlier one.

**Cause.** The first deploy began a new absence, and the append moved the stream's absence offset past the waiting event. Only a change of types recorded in the checkpoint which records had waited, so the second deploy took that event for the backlog of running code.

**Fix.** `DeploymentRules.recordReplacedTypes` also records a deploy that inherits an absence.

**Test.** `LaterOutputTest.addedTypeRunsAnEventThatWaitedAcrossADeployWithTheSameTypes` fails without the fix. The seed passes with the checker unchanged.

**Cost.** Such a deploy uses one of the 32 sets of types that a deployment keeps.
