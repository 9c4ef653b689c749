# HTTP responses have no checksum without TLS (no broken promise)

- **Lead:** from the fix of [corrupted appends and results](corrupted-append-or-result-is-committed.md). A model compared it with each promise, and ran nothing.
- **Finding:** The only promise about corruption in transit is for the frames between nodes. The faults that must never cause a wrong answer are kills, pauses, restarts and cut connections.
  A response that is corrupted past TCP's checksum changes nothing that is stored, and the node has sent the right bytes.
- **Decision:** No change. A node listens beyond loopback only with TLS, which detects such corruption, or with `--allow-plaintext`. [Security](../../docs/guides/security.md) has stated this limit since 0.2.0.
