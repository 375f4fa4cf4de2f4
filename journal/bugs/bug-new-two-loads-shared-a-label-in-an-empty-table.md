# Two loads shared a label in an empty table

**Showed as:** Two files with one name were loaded into an empty table at once, and both came in.

**Cause:** A run that found the table empty freed the label of all other files, and so of one whose first batch was on its way.

**Fix:** A load's name follows from its label's mark, and its cuts are stored before it takes the label. So another run can see that it has cuts and no batch from before the table was found empty, and leaves it the label.

**Test:** `test_a_label_is_not_taken_from_a_load_whose_first_rows_are_on_their_way_to_an_empty_table` in `tests/loading/test_loading_again.py`.

**Cost:** After a load was killed just before its first batch, other bytes under its name need a `--label`, even in an empty table.
