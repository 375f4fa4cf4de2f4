# A new relation passed for the dropped one of its name

**Showed as:** After `DROP` and `CREATE`, `AS OF` an earlier time gave other rows than before, and a subscriber resumed with the
old relation's rows in hand (cases 08a, 08b, 40c, 40d).

**Cause:** A reader's position was only a name and a time.

**Fix:** Each relation records the tick that created it. An earlier time can be neither read nor resumed from, and its subscribers
are ended when it is replaced. See [165](../165-how-does-a-reader-know-it-is-the-same-relation.md).

**Test:** `tests/subscriptions/test_resuming.py`, `test_no_time_or_subscription_of_a_replaced_relation_passes_for_the_new_ones`.

**Cost:** A time before a relation's creation fails even if the name was never used before.
