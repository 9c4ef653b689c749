# A line that was carried to the next invoice lost its unknown fields

- **Script.** `values__line_carried_to_the_next_invoice_loses_unknown_fields`
- **Found by** the tester of the SDKs' fixes (a model).
- **How it showed.** After a rollback, a one-time fee was charged twice, in all three SDKs.
- **Cause.** Once a removed object's identity was found nowhere, the objects in it were not checked.
- **Fix.** The event fails if one of their instances is set with other content. A new object with the same identity under another parent still counts as another entity, since `lines[sku]` of two invoices are two lines. So an edited copy of a record is not covered.
- **Test.** "a mutated object that moves to another entity is refused" in Python and TypeScript, and `UnknownFieldsTest.refusesToDropTheFieldOfAMutatedBeanThatMovesToAnotherEntity`
- **Cost.** None.
