# The test kit accepted data that a node refuses as too deep

- **Found by:** a tester (a model), as a lead.
- **How it showed:** `append` took data with 257 levels, for which a node answers 400.
- **Cause:** That limit belongs to the HTTP API, which the kit does not run.
- **Fix:** The kit checks the same constant, with the node's message.
- **Test:** `KitFidelityTest.refusesDataThatIsNestedDeeperThanANodeAllows`, seen to fail without the fix.
- **Cost:** None.
