# A wrong `payload_pointer` failed valid work

- **Script.** `connectors__wrong_payload_pointer_fails_valid_work`
- **Found by** the connectors tester (a model).
- **How it showed.** A typo that lasted 5 s failed 20 of 20 charges as `invalid`.
- **Cause.** A field that the pointer did not find counted as a defect of the payload.
- **Fix.** A required field that the payload has elsewhere is refused, without a request. That covers a wrong, a missing and a surplus pointer. A field that occurs nowhere is still invalid at once.
- **Not done, or wrong at first.** GitHub's "No commits between" stays final. With a wrong `base_branch` that exists, GitHub normally opens the pull request, so no reply shows that mistake.
- **Test.** `VendorConnectorsTest.refusesAPayloadThatAnotherPointerWouldFind`
- **Cost.** A payload that lacks a field, but has one of its name at another level, waits as `refused`.
