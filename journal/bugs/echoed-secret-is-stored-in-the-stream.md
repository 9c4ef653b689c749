# An echoed secret was stored

- **Script.** `connectors__echoed_secret_is_stored_in_the_stream`
- **Found by** the connectors tester (a model).
- **How it showed.** 10 of 10 outcomes held the token in base64, percent-encoding or JSON escapes.
- **Cause.** `Redactor` knew one spelling of each encoding.
- **Fix.** It matches base64 at all three alignments and in both alphabets, and each character as itself or as any percent or JSON escape, across wrapped lines.
- **Not done, or wrong at first.** A regular expression would recurse for each character of a long secret. Base64 fragments under 8 characters are not matched, since ordinary text has them.
- **Test.** `RedactorTest`
- **Cost.** More passes over a result or message; not measured.
