# A placeholder of pg_dump gave a row

**Found by:** a model that loaded real applications' schemas.

**Showed as:** If a dump's real view was refused, pg_dump's placeholder of one row of NULLs stayed, and views on it gave other rows than PostgreSQL.

**Cause:** The placeholder is a valid view.

**Fix:** A query that reads one fails with 55000, and names it. It is known by pg_dump's layout of its text. To drop it when its replacement fails would have given a failed statement an effect.

**Test:** `test_a_placeholder_of_pg_dump_gives_no_row_until_it_is_replaced` in `tests/schemas/test_schemas.py`.

**Cost:** A view of NULLs that a user lays out just so is refused too. A dump that has been reformatted is not recognised.
