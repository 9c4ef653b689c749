# Only a name's first address was dialed

- **Script.** `reports__only_first_address_of_a_name_is_dialed`
- **Found by** a tester of users' reports (a model).
- **How it showed.** Obligations expired beside a healthy second address.
- **Cause.** `Bootstrap.connect` resolves one address.
- **Fix.** Each address is tried before a byte is written, and those that failed come last, so a silent one costs one call.
- **Not done, or wrong at first.** The first version used Vert.x's `resolveAll`, and its test failed: that gives one address of a hosts file. The JDK's resolver now runs on other threads.
- **Test.** `HttpProviderGatewayTest.connectsToTheNextAddressOfAName`
- **Cost.** Providers' names are resolved by the system, with the JDK's cache.
