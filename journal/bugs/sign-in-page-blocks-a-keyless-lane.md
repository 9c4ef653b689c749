# A sign-in page blocked a keyless lane

- **Script.** `connectors__sign_in_page_blocks_a_keyless_lane`
- **Found by** the connectors tester (a model).
- **How it showed.** Every lookup answered `absent`, and nothing was sent again.
- **Cause.** The 2xx may have queued work that outlasts `request_lifetime`, and no setting could deny that.
- **Fix.** `never_queues: true` makes such a reply an ordinary doubt. The script was adapted: it declares the setting if the node knows it.
- **Not done, or wrong at first.** Without the declaration the lane still waits for `doubt_timeout`. Neither the status nor the content type proves that nothing was queued, and a wrong guess is a second charge.
- **Test.** `RestConnectorTest.pageIsOnlyADoubtIfTheProviderNeverQueues`
- **Cost.** One setting.
