# A write took effect and then failed, so that a retry doubled it

**Showed as:** A write with `RETURNING` gave an error although it was committed ([193](193-what-did-independent-searches-find.md);
case 101).

**Cause:** A cancellation, or the check of a prepared statement's result type, came after the commit.

**Fix:** The type is checked first, and a write that has committed gives its answer.

**Test:** `tests/test_commits.py`, `test_a_write_that_is_cancelled_too_late_gives_its_answer_and_no_error` and
`test_a_prepared_write_whose_answer_has_other_types_now_takes_no_effect`.
