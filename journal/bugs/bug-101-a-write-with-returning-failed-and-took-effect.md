# A write with RETURNING failed and took effect

**Showed as:** A lone `INSERT ... RETURNING` gave 57014 or 0A000, and its row was in the table.

**Cause:** It was committed before its answer was sent, which could still fail.

**Fix:** In c57a5c8. The answer's types are checked before the commit, and nothing interrupts the statement after it.

**Test:** `tests/transactions/test_commits.py`, `test_a_write_that_is_cancelled_while_its_answer_is_sent_gives_all_of_it` and
`test_a_prepared_write_whose_answer_has_other_types_now_takes_no_effect`.
