# An early retraction got a value of its own

**Found by:** a model that tested the core.

**Showed as:** A producer retracted a row before inserting it. After `ADD c TIMESTAMPTZ DEFAULT now()` in between, the row stayed for good.

**Cause:** The rewrite gave the negative row one value, and the insertion got another.

**Fix:** In part. That `ALTER` is refused if the rows that it copies have a negative count.

**Still open** where no copy shows the row: if the retraction comes while a rewrite catches up, or a default is merely altered. To find it, every such `ALTER` would have to scan its table while writers wait, where `SET DEFAULT` now costs nothing. We did not build that.

**Test:** `test_no_value_is_made_up_for_a_retraction_that_waits_for_its_row` in `tests/schemas/test_changed_defaults.py`. `tests/known_bugs/test_early_retractions.py` has the rest.

**Cost:** A negative row that was a mistake must be cancelled before such a column is added.
