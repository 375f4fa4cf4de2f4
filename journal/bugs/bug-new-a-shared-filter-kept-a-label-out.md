# A shared filter kept a new label out

**Found by:** a model that compared answers with PostgreSQL's.

**Showed as:** `ALTER TYPE ... ADD VALUE` was refused for a view that "sorts by the enum", though it only tested for equality.

**Cause:** A view remembers another's filtered arrangement by the text of its filters, which lists the labels. Planned again, it no longer recognised that.

**Fix:** A new label rewrites those texts. Comparing them without their labels would have changed the plans of the released version.

**Test:** `test_a_new_label_is_taken_while_views_share_a_join_that_filters_by_the_enum` in `tests/schemas/test_altered_rows.py`.

**Cost:** None.
