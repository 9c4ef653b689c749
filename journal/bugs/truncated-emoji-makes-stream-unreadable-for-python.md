# Half an emoji made a stream unreadable for Python

- **Script.** `sdks__truncated_emoji_makes_stream_unreadable_for_python`
- **Found by** a tester of 0.4.0 (a model).
- **How it showed.** The client raised for the whole page, and a processor parked.
- **Cause.** UTF-8 cannot encode an unpaired surrogate, and pydantic's parser refuses its escape.
- **Fix.** `format_json` escapes it, and such a document is validated from Python's parser. The client keeps a number that no `Decimal` holds as text. One case of `test_a_value_that_would_not_come_back_equal_is_refused` now uses two surrogates that would merge, because a single one is read back equal.
- **Test.** `test_a_page_is_readable_whatever_one_of_its_events_holds` and `test_an_unpaired_surrogate_in_another_field_is_ignored`
- **Cost.** None.
