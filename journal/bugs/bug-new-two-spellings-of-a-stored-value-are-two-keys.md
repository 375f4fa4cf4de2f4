# Two spellings of a stored value are two keys and two groups

**Showed as:** In a `MONEY` column, `'9'` and `'$9.00'` are two primary keys and two groups. So are `'[1,2]'` and `'[1,3)'` in an `INT4RANGE`.

**Cause:** A value is the text that it was given as. `=` refuses it, but keys, `GROUP BY`, `DISTINCT` and set operations go by the text.

**Fix:** A new query, view or primary key that would tell such values apart by their texts is refused, and says to cast to `text` (`sql/src/bind/spellings.rs`). The binder knows which columns come straight from a PostgreSQL source, which
prints each value in one way, so `SELECT DISTINCT *` and `UNION` of those go on. That leaves out `numrange`, `cube`, `vector` and unknown types, whose equal values print differently.

We weighed parsing the types. There are 35, and a stored row in another spelling would then miss its retraction.

**Test:** `tests/queries/test_spellings_of_stored_types.py`

**Cost:** A materialized view of a source's column is not known to be printed, so grouping that needs the cast. A key that was saved or dumped keeps going by the text, as its release's manual said. Such a view [can't be read](../1136-which-caveats-still-hid-a-wrong-result.md).
