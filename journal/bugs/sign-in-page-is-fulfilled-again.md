# A sign-in page without a brace fulfilled a send

- **Script.** `repairs__sign_in_page_is_fulfilled_again`
- **Found by** the tester of the later fixes to replies (a model).
- **How it showed.** The obligation was fulfilled, and the API never got the request.
- **Cause.** The fix for plain text successes took HTML and XML for plain text.
- **Fix.** A body that starts with `<` or contains `</` is not plain text. The content type is ignored, since many servers send "OK" as `text/html`.
- **Test.** `RestConnectorTest.readsOnlyWhatIsDeclared`
- **Cost.** A real success in HTML or XML proves nothing if a rule with a pointer and another meaning covers its status. A proxy's reply in plain text is still decided by its status.
