# A load went on into a new table of the same name

**Showed as:** A table was dropped and created again while 200 files were loaded into it. The load succeeded, with 199 rows in the new
table. Running it again gave 399.

**Cause:** A load is named after its table's oid, but each of its streams named the table only by its name. So the new table got rows
that were recorded for the old one.

**Fix:** The streams of loads and restores also give the oid, and a node refuses one whose table has another.

**Test:** `tests/loading/test_load_and_dump.py`, `test_a_load_does_not_go_on_into_a_new_table_of_the_same_name`.

**Cost:** One more field, which may be left out, in the descriptor of `DoPut`. Nodes of earlier releases pass over it.
