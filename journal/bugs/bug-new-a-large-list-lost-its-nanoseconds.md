# A large list lost its nanoseconds

**Found by:** a model that tested drivers and dumps from outside.

**Showed as:** As a parameter in Flight SQL, they were cut, where a plain list is refused.

**Cause:** The check knew one kind of list.

**Fix:** It knows large ones too. Those of a fixed size are refused as such.

**Test:** `test_a_parameter_with_a_fraction_of_a_microsecond_is_refused_in_a_large_list` in `tests/clients/test_carried_values.py`.

**Cost:** None.
