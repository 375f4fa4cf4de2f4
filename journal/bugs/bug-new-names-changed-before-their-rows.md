# Names changed before their rows, or went to the wrong table

**Found by:** a model that tested migrations upstream from outside.

**Showed as:** After one transaction had filled a table and swapped it in by renames, `shop.t` was empty while that transaction arrived. After a table had moved to `archive` and a new one had taken its place, `shop.t` stayed the archive. Reading the code showed the same for columns, and for two schemas that swap their names.

**Cause:** Tables and columns were renamed as soon as the upstream's catalog showed it, while their rows were at an earlier position. And a table kept the plain name wherever it moved.

**Fix:** A migration is prepared under the old names. The new ones are given in the tick that publishes its rows, by one function of the saved shapes (`postgres/source/names.rs`). See [1240](../1240-when-does-a-followed-table-get-its-new-name.md).

**A failed try:** The first version left the stream with the tables' old names after that tick. Shapes are noted by name, so a harmless change after a swap saved one table's shape over the other's, which then got
the wrong rows. A model that attacked the fix with random migrations found it. A shape is now saved under the name that the catalog has, and the stream takes on the new names.

**Test:** `test_tables_that_have_swapped_their_names_keep_their_own_shapes_and_errors`, `test_what_is_swapped_in_by_renames_does_not_show_before_its_rows`, `test_names_follow_two_schemas_that_swap_theirs`, `test_the_plain_name_goes_to_the_table_in_public` in `tests/connectors/test_postgres_source_names.py`.

**Cost:** A table that is renamed and also rebuilt stands still during a long rebuild, though it may only gain columns.
