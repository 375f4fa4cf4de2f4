# pg_dump declared bit strings with one bit

**Found by:** a model that tested the operator's tools.

**Showed as:** PostgreSQL refused the rows of a `BIT(3)` column from pg_dump.

**Cause:** A type that is only stored has no length in the catalog, and a bare `bit` is `bit(1)`.

**Fix:** `format_type` quotes the name, as PostgreSQL's does for a `bit` of any length.

**Test:** `test_a_bit_string_is_named_so_that_postgresql_takes_any_length` in `tests/queries/test_user_types.py`.

**Cost:** The copy does not check the length, and nor does Deltrie.
