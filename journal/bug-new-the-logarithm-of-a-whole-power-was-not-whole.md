# The logarithm of a whole power was not whole

**Showed as:** `floor(log(10, 1000))` gave 2 ([193](193-what-did-independent-searches-find.md); case 98f).

**Cause:** It was the quotient of two rounded logarithms.

**Fix:** A whole power gives a whole number.

**Test:** `tests/test_types.py`, `test_the_logarithm_of_a_whole_power_is_whole`.
