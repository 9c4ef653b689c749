# An edited copy under another parent lost its unknown fields

- **Found by** a tester of the fixes to the SDKs (a model). It has no script.
- **How it showed.** Rolled-back code replaced bill 7 by bill 8, with an edited copy of line `a`. The line's newer field was gone, and the event committed.
- **Cause.** When an identified entity was removed, only the instances inside it were searched for in the new values, and not their declared identities.
- **Fix.** In all three SDKs, the event fails if it adds an object with the type and the identity of one inside the removed entity. The error names the field and the remedies.
- **The option that lost.** Keeping the field. An identity such as a SKU is often unique only within its parent, so a new order's line would inherit the old one's field.
- **Test.** `UnknownFieldsTest.keepsOrRefusesToDropTheFieldOfAnEditedCopyThatMovesToAnotherEntity`, which failed before, and four cases in `sdks/value-cases.json`. One test each in Python and TypeScript expected the loss, for a new order with the same SKU. They now expect the failure, and the old result for another SKU.
- **Cost.** Under a rollback, that new order parks its stream until code with the field runs, or the field is declared as removed. A value without unknown fields costs nothing.
