# The HTTP API: stored form, routing and backpressure

These choices were made by reasoning and checked by tests. None of the alternatives was benchmarked.

## What is stored of an event's data
Data must come back exactly, and a repeat must be recognized. A client's retry may be serialized again, with other
whitespace.

| Option | Why not |
|---|---|
| Store the bytes as sent | A pretty-printed repeat gets 409, and a line break ends a server-sent event |
| Parse to a tree and write it again | Allocates for each value, and changes `1E+400`, `-0.0` and `0.10` |
| Canonical JSON (RFC 8785) | Rounds numbers to doubles: two different amounts could become one content |
| **Validate with Jackson's tokenizer, and copy the bytes without the whitespace between tokens** | Chosen |

At first another key order or escape spelling was other content, which gave 409 to a client that serialized a map again for its retry.
Now a repeat whose bytes differ is parsed and compared by `JsonContent`, with numbers as text, so two amounts never merge.
A first append and an identical repeat pay nothing for it. Jackson accepts overlong and surrogate UTF-8 sequences inside
strings that it skips, so the whole body first passes protobuf's UTF-8 check.

A record must be a valid CloudEvent, so an event without a source is shown with its stream's path. Reading an event and
appending it again would then have stored it twice, under two sources. The parser maps that source back to none.

## Routing
Vert.x Web normalizes dot segments, and the JDK's `URLDecoder` turns `+` into a space and invalid bytes into U+FFFD. Each
would merge two stream names. The router is a list of templates that is matched against the raw, split path, with a strict
decoder for each segment. The same list drives authorization, the metrics' labels, and the tests that walk every route.

An unknown query parameter is an error, because `?expectedOffset=3` would otherwise guard nothing.

## Backpressure
- A request reserves its `Content-Length` from one budget for the node before its body is read, and gets 429 otherwise.
  Reserving as chunks arrive would let many half-received bodies fail each other.
- The size of a read is unknown until it is done. Reserving the largest page (about 5 MiB) for each would allow fewer than 40
  concurrent reads of tiny streams, so reads queue for one of 96 permits instead, and the real size is reserved afterwards.
- A tail is a loop of long polls, each routed anew, and asks for the next page only when the socket has taken the last.
  A subscription pushed from the leader would save a quorum round for each page, but needs its own failover and buffer limit.
- Partitions share the event loops, so bodies and pages of 128 KiB or more are parsed and rendered on another thread.
- Wrong guess: a client that pipelines requests and never reads would grow the outbound buffer without bound. In a trial
  the node answered 48,821 of 142,000 health checks, about what the kernel's buffers hold, and then stopped reading.

## Partial answers
`/v1/providers` sums all partitions. With one unavailable, a script that waits for `open_count` to be 0 would finish early,
so the default is 503 and the console asks for `partial=true`. Metrics keep a silent partition's last figures, because a
counter that dips reads as a reset.

## The Java client
One request is in flight for each stream, and later calls share the next. That keeps order without sequence numbers, and adds
no linger time. A refused request stored nothing, so bisection finds the bad event. After any other failure the calls
behind it fail unsent, since the first may still commit.

Trial: 3 nodes on a busy machine, 50 streams with a tail each, 1,000 appends/s, every offset and id checked. One run each.

| Fault | Appends | Failed or wrong | Longest append | Longest tail delay |
|---|---|---|---|---|
| SIGKILL of a node | 16,000 | 0 | 1.4 s | 1.3 s |
| SIGSTOP for 20 s | 28,000 | 0 | 10.2 s and 10.3 s (two runs) | 15.3 s |
| The same, abandoning a request when its node loses leadership | 28,000 | 0 | 2.2 s | 15.4 s |

A shorter request timeout would also have cut the 10 s, but repeats large batches on a slow network. A tail that is
connected to the paused node still waits for three missed heartbeats.
