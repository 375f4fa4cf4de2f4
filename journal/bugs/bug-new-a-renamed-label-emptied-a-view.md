# A renamed label emptied a view in silence

**Found by:** a model that tested migrations upstream from outside.

**Showed as:** A view of `status = 'open'` lost all its rows when that label became `'pending'` upstream.

**Cause:** Our enum gains the new name as one more label, and keeps the old, which no row has after the copy.

**Fix:** The copy gives the table a successor, and the views that can't be planned without the old label are set aside in the same tick, until they are replaced. A model that attacked this found two ways around the first version: a label that is named by a function or by a view which does not read the table, and a type that is renamed in the same migration.

**Still open:** The old label stays in our enum, since earlier times and subscribers still have it. A one-off query, a subscription's own condition or a new view that names it finds no row, where PostgreSQL would refuse it. Rows of a user's own table with a column of that enum keep the old label too. A new type would end every subscriber and Kafka sink of the table, and was not built.

**Test:** `test_a_view_fails_until_what_names_a_renamed_label_for_it_is_replaced` and `test_only_the_views_that_name_a_renamed_label_fail_until_they_are_replaced` in `tests/connectors/test_postgres_source_meanings.py`.

**Cost:** The table's other views are built again.
