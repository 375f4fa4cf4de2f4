# Two spellings of a stored value are two keys and two groups

**Showed as:** In a `MONEY` column, `'9'` and `'$9.00'` are two primary keys and two groups. So are `'[1,2]'` and `'[1,3)'` in an `INT4RANGE`.

**Cause:** A value is the text that it was given as. `=` refuses it, but keys, `GROUP BY`, `DISTINCT` and set operations go by the text.

**Fix:** None yet. To refuse those too would end `SELECT DISTINCT *` and `UNION` of any source's table with such a column, where the upstream prints each value in one way and the answer is right. A type does not say where its value came from. The sound way is to parse these types, or to take only the spelling that PostgreSQL prints.

**Test:** `tests/known_bugs/test_spellings_of_stored_types.py`, which is expected to fail.

**Cost:** Write each value in one way, or use `NUMERIC` and two columns of bounds.
