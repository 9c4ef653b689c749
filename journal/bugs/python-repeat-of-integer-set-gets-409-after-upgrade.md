# A repeat with a set of integers got 409 after the upgrade

- **Script.** `values__python_repeat_of_integer_set_gets_409_after_upgrade`
- **Found by** the tester of the SDKs' fixes (a model).
- **How it showed.** The set was sorted as text, unlike in 0.4.0. No release had it.
- **Cause.** Every set was sorted, although the hashes of numbers have no seed.
- **Fix.** A set of numbers or UUIDs keeps the order of its iteration.
- **Test.** `test_complete_data_keeps_the_json_of_earlier_releases`
- **Cost.** None.
