# A reply's charset was ignored

- **Script.** `connectors__reply_charset_is_ignored`
- **Found by** the clients and connectors tester (a model).
- **How it showed.** A Latin-1 result was recorded with U+FFFD, and a UTF-16 decline was `fulfilled`.
- **Cause.** Every body was decoded as UTF-8.
- **Fix.** `ReplyBody` takes a wide charset from the first bytes, then UTF-8 if the bytes are valid in it, then the stated charset. A result with undecodable bytes is abridged to its intact fields.
- **Not done, or wrong at first.** The header alone is wrong for servers that label UTF-8 as ISO-8859-1.
- **Test.** `ReplyBodyTest.readsAWideCharset` and `recordsAResultAsSentOrMarksItAsAbridged`
- **Cost.** None known; not measured.
