# A second rotation ended the grace of the secret in use

- **Source:** `access__second_rotation_ends_grace_of_secret_in_use`. Found by the access tester (a model).
- **Symptom:** after a rotation whose reply was lost, the repeat locked out every client.
- **Cause:** a token had room for one previous secret.
- **Fix:** from feature version 2 it keeps up to 16 in their grace. A rotation shortens each to its own grace, so a grace of 0 still ends all.
- **Test:** `RequestLimitsTest.keepsTheGraceOfASecretThroughASecondRotation`.
- **Cost:** two fields of the metadata. A 17th rotation within the grace gets 409.
