# A large set inside a list ended a Python worker

- **Script.** `values__python_set_inside_a_list_ends_the_worker`
- **Found by** the tester of the SDKs' fixes (a model).
- **How it showed.** `get` blocked the event loop for its whole timeout. The alignment of elements had caused it, and no release had it.
- **Cause.** Each stored element of a set was compared with each decoded one.
- **Fix.** The scalars are compared as two hash sets.
- **Test.** `test_a_set_in_an_element_is_compared_in_linear_time`
- **Cost.** None.
