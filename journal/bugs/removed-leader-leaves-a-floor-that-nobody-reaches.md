# A removed leader leaves a floor that no voter can reach

Fixed. **Found by** the consensus simulation (seed 438), after another change had shifted its timing.

A leader appended the entry that removes it, and went on accepting proposals until that entry was committed. It then lost its leadership with three entries that it alone had.
A restarted voter took the leader's log as its floor, and the other two took that voter's. The removed replica knew that its removal was committed, so it did not campaign, and no log of a voter reached the floors.

| Option | Result |
|---|---|
| Let a removed replica with uncommitted entries campaign | Not built. The disk check asks only voters, so it could miss a vote for that replica |
| Leave a removed replica's log out of the floor | Not built. It may still lead, and count an acknowledgement that the restarted voter has forgotten |
| **A leader accepts no proposal after the entry that removes it** | Chosen. Its last entry is then either committed, or lets it campaign. Proposals stop one commit earlier than before |
