# Three kinds of Python's values were changed on the way

**Found by:** a model that tested clients and connectors from outside.

**Showed as:** Seven in the evening in New York went into a `DATE` as the next day. `3 * DateOffset(months=1)` was one month. `1e23` in a `NUMERIC` depended on its neighbour.

**Cause:** Each lost something on its way into Arrow. Every zone was called UTC, where that evening is a midnight. pyarrow ignores an offset's factor. In a column of mixed numbers, a float was written with all its digits, where the node takes its shortest spelling.

**Fix:** A column gets such a value's own offset, so the node refuses it as a date. The factor is multiplied in. A float is spelled as the node does, and is refused where that depends on the column's type.

**Test:** The cases with `EVENING`, `DateOffset` and large floats in `tests/clients/test_python_values.py`.

**Cost:** A float such as `2.0**60` is refused beside a `Decimal` or a very large integer.
