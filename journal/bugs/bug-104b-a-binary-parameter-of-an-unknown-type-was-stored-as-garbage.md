# A binary parameter of an unknown type was stored as garbage

**Showed as:** An `inet` or `jsonb` parameter was stored as its raw bytes, or as a number.

**Cause:** A type that was not known counted as undeclared, so its bytes were read as those of the column's type.

**Fix:** Such a value is refused unless it comes as text. `json` is taken, since its binary form is its text.

**Test:** `tests/clients/test_postgres.py`, `test_a_binary_parameter_of_an_unknown_type_is_refused_and_its_text_is_stored`.

**Cost:** A driver that sends a `uuid` in binary gets an error that says to send text.
