# Some of Python's columns were read as other values

**Found by:** a model that tested clients and connectors from outside.

**Showed as:** `np.array(digests)` was cut at each value's first zero byte, so two `BYTEA` keys became one row. `send(frame.to_dict())` stored the frame's index, and `{"v": "AMS"}` three letters. A period of pandas went into an `INT` as its ordinal.

**Cause:** pyarrow reads numpy's strings as C does. We called `list` on any other column, which gives a dict's keys. A period is stored as an integer, and only a load looked at the name of its type.

**Fix:** Such strings are taken as numpy gives them. The other columns are refused with a `TypeError`.
A model that attacked this found that we now took `np.array("abc")` for three letters, and two older faults: a unit such as `10s` lost its factor, and a masked array in a list its mask. All three are mended.

**Test:** `test_numpys_bytes_are_not_cut_at_a_zero` and the two after it, in `tests/clients/test_python_values.py`.

**Cost:** numpy's strings pass through Python's objects, which was not timed. numpy itself drops the zeros at the end of such a value, before we see it.
