# A connector got the node's libraries

- **Found by** a review of the source (by a model).
- **How it showed.** A jar's own `org.yaml.snakeyaml.Yaml` was replaced by the node's.
- **Cause.** The class loader asked its parent first.
- **Fix.** `ConnectorClassLoader` prefers the jars, except for the JDK, Surety, Jackson's API and SLF4J.
- **Not done, or wrong at first.** The worker's loader hides the other libraries, which would break connectors that use the node's today. All connector jars still share one loader.
- **Test.** `UserConnectorTest.aConnectorGetsItsOwnVersionOfALibraryThatTheNodeHas`
- **Cost.** None known; not measured.
