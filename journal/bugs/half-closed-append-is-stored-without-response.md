# A client that closed its output got no response

- **Source:** `clients__half_closed_append_is_stored_without_response`. Found by the client tester (a model).
- **Symptom:** 20 of 20 appends were stored, and none was answered.
- **Cause:** the end of the input closed the connection.
- **Fix:** `HttpConnection` answers the complete requests, pipelined ones too, and then closes. Tails and workers still close at once.
- **Test:** `RequestLimitsTest.answersAnAppendWhoseClientClosesItsOutput`.
- **Cost:** the connection of a client that has left stays open until its request is answered.
