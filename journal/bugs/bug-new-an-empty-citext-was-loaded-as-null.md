# An empty CITEXT was loaded as NULL

**Found by:** a model that tested drivers and dumps from outside.

**Showed as:** A dump in CSV succeeded, and its table could not be restored.

**Cause:** The list of types that can be empty lacked it.

**Fix:** It has it.

**Test:** `test_a_quoted_empty_field_is_an_empty_citext` in `tests/clients/test_carried_values.py`.

**Cost:** None.
