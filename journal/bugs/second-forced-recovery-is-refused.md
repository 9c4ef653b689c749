# A second forced recovery is refused until a start without the option

- **Found by** a tester (a model), from reading. Not a bug.
- **Why:** A service that restarts with the option left in place has the same command and directory as a second recovery, and must not pause every provider and doubt all work again. A start without the option deletes the marker before it needs any peer, so no state blocks a second recovery.
- **Change:** The error and the manual now say so. No test was added.
