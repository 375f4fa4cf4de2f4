# An array parameter lost its type

**Showed as:** `day = ANY($1)` with a timestamp at noon deleted that day's row, and a timestamp with a zone matched nothing (cases
10, 40h).

**Cause:** The array's items were read as the type that they were compared with, and not as their own.

**Fix:** A parameter keeps its type, in text and in binary.

**Test:** `tests/queries/test_types.py`, `test_a_parameter_keeps_its_type_and_its_digits`.
