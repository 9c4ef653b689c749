# A connector's `Error` ended the node or hung its lane

- **Script.** `connectors__connector_error_exits_the_node_or_hangs`
- **Found by** the connectors tester (a model).
- **How it showed.** `ServiceConfigurationError` while building ended the node, and while reading left the call in flight.
- **Cause.** Three places caught a fixed list of types.
- **Fix.** They catch `Throwable`.
- **Test.** `UserConnectorTest.anErrorAfterTheWriteIsUnknown` and `anExceptionBeforeTheWriteIsARefusal`
- **Cost.** None known; not measured.
