# An equal batch was refused as other content

**Showed as:** A delete by key that was sent again under its number was refused (case 30).

**Cause:** The batch's hash took in the bytes that lay under a NULL, in a `NOT NULL` column that a delete leaves empty.

**Fix:** What lies under a NULL is no part of the hash.

**Test:** `tests/writes/test_producers.py`, `test_what_lies_under_a_null_is_no_part_of_a_batch`.
