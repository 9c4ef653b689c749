# A compressed or cut-off decline was fulfilled

- **Script.** `connectors__compressed_decline_is_fulfilled`
- **Found by** the connectors tester (a model).
- **How it showed.** A 200 with `"state":"declined"` under gzip, or cut off by the end of its connection, was `fulfilled`.
- **Cause.** Requests allowed every coding, nothing decoded one, and an unparsable 2xx body counted as applied.
- **Fix.** Requests ask for `identity`. `ReplyBody` decodes gzip and deflate up to 1 MiB, and any other coding is unknown. A body that is meant as JSON and is incomplete is unknown, also an empty one that the connection delimits. An oversized body keeps its state behind a byte order mark, and is unknown in UTF-16.
- **Not done, or wrong at first.** Unknown for every unparsable 2xx would block receivers that answer `OK`. An empty reply without a length and without a JSON type cannot be told from a complete one, and is applied.
- **Test.** `ReplyBodyTest`
- **Cost.** None known; not measured.
