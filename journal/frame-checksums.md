# Checksums on the frames between nodes

## The problem

Without TLS, only TCP's checksum protected a message between nodes. It has 16 bits, and a proxy computes it anew. Once, behind a proxy that could reorder
bytes, a follower exited on an unparsable change set ([provider-scheduling.md](provider-scheduling.md)). A message that still parses is worse: the follower
stores it under a valid CRC of its own, so no later check finds it. Only a snapshot's files had a checksum from end to end.

[upgrade.py](experiments/frame-checksums/upgrade.py) runs three real nodes behind a proxy that flips one bit, so that `"cents":1000` becomes `"cents":9000`.

| Build | Flipped bits | Acknowledged events read back as 9000 | Log lines about it |
|---|---|---|---|
| 0.1.0 | 36 | **22** | 0 |
| With checksums | 36 | 0 | 36 |

Reads come from leaders, so the 22 are presumably forwarded appends, and the other 14 a follower's copy. `ReplicationTest.entryCorruptedInTransitIsSentAgain`
shows that case: without the fix, a follower delivers an entry that differs from the leader's.

## The decision

A frame is `length, CRC32C, payload, CRC32C`. Each direction has one running CRC over all its lengths and payloads. At a mismatch the receiver discards
all further input and closes the connection. Every caller already handles a closed connection, so nothing above the transport changed.

| Option | Verdict |
|---|---|
| JRaft's checksum of each entry | Not built: it misses forwarded appends, change sets, votes and permits |
| One CRC after the payload | Not built: a corrupted length makes the receiver wait for up to 256 MiB, while pings keep the connection open |
| The same, and the length's bitwise complement | Built first. `rejectsEverySwapOfTwoBytes` failed: swapping a byte with its complement gives another valid header |
| A CRC that restarts at each frame | Not built: it costs the same, and accepts a lost, repeated or reordered frame |
| No checksums under TLS | Not built: it saves at most 0.3% of the CPU, for one more case |
| A new format version | 0.1.0 refuses it, which prevents a rolling upgrade |

The greeting has a new field instead, and checksums are on if both sides set it. 0.1.0 keeps the unknown field when it serializes the greeting for its HMAC,
so the proofs match, and a corrupted field fails the handshake. That holds only while new fields have the highest numbers, because unknown fields are written last.

`upgrade.py` also replaces the nodes one at a time, from 0.1.0 and back, so that each build dials the other. It appends through every node at each step, and all 1,152 events were right.

## Cost

[FrameCost.java](experiments/frame-checksums/FrameCost.java) encodes and decodes a frame on one thread, without a socket. Each figure is the median of 7 alternating
runs, for each of two JVMs, on an AMD EPYC whose other cores were in use.

| Payload | Before, ns | After, ns |
|---|---|---|
| 64 B | 500, 439 | 743, 624 |
| 1 KiB | 543, 557 | 614, 672 |
| 16 KiB | 1,897, 1,836 | 3,477, 2,471 |
| 256 KiB | 21,072, 20,781 | 43,063, 35,158 |

So both ends together pay up to 0.25 µs a frame and 0.1 ns a byte, and a frame grows by 8 bytes. An event takes about 0.2 Raft frames, 2 more if it is forwarded, and
4.8 KB on all connections ([throughput.md](throughput.md)). That is at most 1 µs of the 340 µs that an event has at 35,000 events/s on 12 cores: 0.3%, computed and not measured.

## Not covered

- **Connections with a node of 0.1.0**, during an upgrade.
- **Workers and HTTP clients without TLS.** A corrupted delivery or result that parses is committed. The worker cannot share `FrameCodec`: it has blocking sockets and no Netty,
  and shares no module with `raft`. It would take a second implementation, and a negotiated change to the public worker protocol.
- **Bytes that a proxy drops within a large frame** are noticed only when as many have followed. Until then that connection's requests time out.
- **Memory** that is corrupted before the CRC is computed or after it is verified.
