# An overdue doubt took its stream's permits

- **Found by** the simulation of a submission that was not released.
- **How it showed.** Another doubt of the stream got no call for 400 s.
- **Cause.** The earliest deadline went first, also one that had passed.
- **Fix.** A withdrawn obligation ranks as having no deadline.
- **Test.** `DoubtProgressTest.anOverdueDoubtRequestsPermitsWithoutADeadline`.
- **Cost.** None.
