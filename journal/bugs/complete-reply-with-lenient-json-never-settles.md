# A whole reply that is no strict JSON never settled

- **Script:** `connectors__complete_reply_with_lenient_json_never_settles`
- **Found by:** the tester of the connectors' fixes (a model). No release had it.
- **How it showed:** A 200 with `NaN`, or with an unquoted id, was resent without end.
- **Cause:** Every parse error counted as a cut-off body.
- **Fix:** Only an object or array can be cut off. It is if the parser reaches its end, the connection delimits it, or its last character does not close it. A `state` in any spelling still makes it unknown. A charset in `Content-Encoding` is ignored.
- **Test:** `ReplyBodyTest.tellsAWholeBodyFromOneThatMayDenyTheEffect`.
- **Cost:** Raw deflate, and a root object with over 100,000 values in several arrays, stay unknown.
