# An early retraction got a value of its own

**Found by:** a model that tested the core.

**Showed as:** A producer retracted a row before inserting it. After `ADD c TIMESTAMPTZ DEFAULT now()` in between, the row stayed for good.

**Cause:** The rewrite gave the negative row one value, and the insertion got another.

**Fix:** An `ALTER` that makes a default vary, by adding or altering it, is refused if its table has a negative count once writers are shut out (`Relation::strands_retractions_of`).

**Failed try:** The first fix looked only at the rows that a rewrite copied. It missed a retraction that came while the rewrite caught up, and every `SET DEFAULT`, which copies nothing.

**Test:** `test_no_value_is_made_up_for_a_retraction_that_waits_for_its_row`, `test_no_default_is_altered_while_a_retraction_waits_for_its_row` and `test_no_retraction_is_stranded_by_coming_during_the_change` in `tests/schemas/test_changed_defaults.py`.

**Cost:** A negative row that was a mistake must be cancelled first. Writers of a table without a primary key wait for one scan, of which only negative rows leave their owners.
