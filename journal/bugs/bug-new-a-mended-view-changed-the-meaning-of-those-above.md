# A mended view changed the meaning of those above it

**Found by:** a model that used the product as its manual says.

**Showed as:** A column was dropped under a view of `SELECT *`, which was replaced as its error advised. A view on that then summed cents for kilograms. Others lost a condition of a `NATURAL JOIN`, or took an outer table's column for the lost one.

**Cause:** A view that had been left behind was bound anew to whatever columns there were. It was the same for a table's column that was dropped while the view was set aside for another input.

**Fix:** It is also bound with the columns that it had, in their order, with a stand-in for each that is lost. It goes on only if both mean the same.

**Test:** `test_a_view_keeps_its_meaning_when_the_one_beneath_is_mended`, `test_a_view_that_is_set_aside_for_one_input_does_not_forget_what_it_needs_of_another` in `tests/connectors/test_postgres_source_meanings.py`.

**Cost:** A view of `SELECT *` over one that has lost a column must now be replaced too.
