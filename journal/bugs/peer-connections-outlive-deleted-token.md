# Peer connections outlived a deleted root token

- **Found by** a model that read the source.
- **Symptom:** in a unit test, a peer stayed connected after the only secret that it knew was removed.
- **Cause:** the secret was checked only in the handshake.
- **Fix:** a connection closes once the secret that it proved is no longer accepted.
- **Test:** `PeerNetworkTest.connectionEndsOnceItsSecretIsRemoved`.
- **Cost:** the last step of a rotation reconnects the peers, which can cause one election.
