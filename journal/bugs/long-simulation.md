# Bugs that only 100,000 seeds found

Runs of up to 12,000 seeds had passed. The first run of 100,000 with the new faults, on `df64b85`, failed 7. Four were [states after a deploy](simulation.md).
The other three are fixed in the system, and each cause has a direct test and a mutant in `LookupMutantTest`.

| Seeds | Bug | Fix |
|---|---|---|
| 97108 | The settings changed between two pages of a lookup that verifies a new secret. Its cursor was used with the next account, whose reply then counted as proof of the same account | A lookup starts again when the version that it tries changes |
| 21997, 44512 | After a late restore, each obligation of a lane was watched for a whole `doubt_timeout` in turn, although no lookup could prove anything. Ten of them blocked the lane for over an hour | If the provider answered the previous head's lookups, the next head gets 30 s of lookups |

A secret that was replaced behind an unchanged reference between two such pages [did not restart the lookup either](secret-replaced-between-lookup-pages-expires-applied-effect.md).
