# An answer with a decimal parameter was rounded

**Showed as:** `SELECT n * $1` lost the places of a parameter that had more than were guessed.

**Cause:** The answer was cast to the type that was found when the statement was prepared.

**Fix:** In c57a5c8. The Postgres port sends a decimal in the scale that it was computed in.

**Test:** `tests/clients/test_postgres.py`, `test_an_answer_keeps_all_the_places_of_a_decimal_parameter`.

**Later:** That mended only queries on that port. `RETURNING`, `SUBSCRIBE` and Flight SQL still rounded, so `3 * $1` of `1e-18` was 0.
`RETURNING` now has the computed scale too. The other two name their columns' types once the parameters are known, with more
places where the values need them (`Prepared::schema_for`). Stored values were never affected. The tests are the two after that one,
and its namesake in `tests/clients/test_ingest.py`.

**Cost:** Such a Flight SQL query or subscription is bound up to three more times, if it has parameters and a decimal in its answer.
