# A subscriber resumed in other types

**Found by:** two models that tested clients and upstream changes from outside.

**Showed as:** A subscriber of `cents / 100` went on when `int` became `numeric` upstream. After it had resumed by its token, it was told to retract 2.5, which it never had, and kept 2 for good.

**Cause:** The stream kept its types by a cast, and a resumed query is bound to the version of its token's time.

**Fix:** [It crosses only where both give the same values](../1230-how-does-a-reader-cross-a-change-of-type.md), and otherwise ends before the change.

**Test:** `test_a_subscriber_goes_on_only_where_it_could_resume` in `tests/connectors/test_new_types.py`.

**Cost:** More changes of type end a subscriber.
