# A binary REAL was rounded twice

**Found by:** a model that tested drivers and dumps from outside.

**Showed as:** 7.038531e-26 moved by one bit.

**Cause:** It went through its text to a double, and back.

**Fix:** If that would change it, it is widened exactly.

**Test:** `test_a_binary_real_is_not_rounded_twice` in `tests/clients/test_carried_values.py`.

**Cost:** None.
