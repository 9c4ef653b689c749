# A stray tag hides a failure state

- **Found by:** the effects tester (a model), beside `connectors__success_page_that_mentions_a_state_never_settles`. No release had it.
- **How it showed:** A 200 with `<b>Warning</b>: bad <script> tag<br />{"state":"rejected"}<!-- 1 -->` was fulfilled. So was one with `array<int` before the JSON.
- **Cause:** `SuccessBodies` ignores scripts and start tags. It took an unclosed script to the end of the body, and any text between `<` and `>` for a tag.
- **Fix:** It ignores only a closed script, and only a tag that has no `{` outside quotes.
- **Test:** `ReplyBodyTest.tellsAWholeBodyFromOneThatMayDenyTheEffect`.
- **Cost:** A success page with a `state` in such malformed markup stays in doubt.
