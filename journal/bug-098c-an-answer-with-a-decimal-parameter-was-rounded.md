# An answer with a decimal parameter was rounded

**Showed as:** `SELECT n * $1` lost the places of a parameter that had more than were guessed.

**Cause:** The answer was cast to the type that was found when the statement was prepared.

**Fix:** In c57a5c8. The Postgres port sends a decimal in the scale that it was computed in.

**Test:** `tests/test_postgres.py`, `test_an_answer_keeps_all_the_places_of_a_decimal_parameter`.
