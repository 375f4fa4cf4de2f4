# A huge literal made exact numbers lose digits

**Showed as:** `1e40 + 1 - 1e40` gave a wrong answer ([193](../193-what-did-independent-searches-find.md)).

**Cause:** A number that no decimal holds made the whole expression a float.

**Fix:** That happens only where no exact number would lose digits.

**Test:** `tests/queries/test_types.py`, `test_a_number_that_no_decimal_holds_makes_no_exact_number_lose_digits`.

**Cost:** The rest are refused as out of range.
