# A Python producer's repeat of an event with a set was refused

- **Script.** `sdks__python_repeat_of_event_with_set_is_refused`
- **Found by** a tester of 0.4.0 (a model).
- **How it showed.** A restarted producer got 409.
- **Cause.** A set was written in the order of the process's hashes.
- **Fix.** Event data and payloads have their sets sorted by the elements' JSON.
- **Test.** `test_data_is_written_as_its_classes_declare_and_with_sorted_sets`
- **Cost.** None.
