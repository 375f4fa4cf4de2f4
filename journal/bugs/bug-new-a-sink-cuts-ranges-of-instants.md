# A sink cut ranges of instants

**Found by:** a model that tested connectors and clients from outside.

**Showed as:** A `TSTZRANGE` went into a `daterange` or a `tsrange` with no error.

**Cause:** The checks listed the pairs of types that cut, and trusted every other. So a `NUMRANGE` was also cut by an `int4range`, and a text by a range of times, or by a composite type.

**Fix:** The list is now of the pairs that are known to keep values. For any other, PostgreSQL is asked whether each value comes back the same, and the sink waits before one that does not.
A range of times is refused for a range of dates, as a timestamp is for a date. To refuse every unknown pair would have ended sinks that lose nothing, such as from `INT4RANGE` to `int8range`.

A text has no type to come back as. For a range of times it is compared as a `tstzrange`, and for a user's composite type or range by its spelling.
One for an extension's type, such as `geometry`, is still trusted: its usual spelling is not the one that is printed, and we know no wider type to compare in.

The first try stopped a `MACADDR` for a `macaddr8`, which keeps it but can't give it back as text. That type is on the list now.

A model that attacked the fix found that the check also cast a NULL for each retracted row, which a `NOT NULL` domain refuses. That was so before, for fewer pairs. NULLs are left out now.

**Test:** `test_a_value_of_any_other_type_is_delivered_whole_or_not_at_all` in `tests/connectors/test_postgres_sink.py`, and the one after it.

**Cost:** One more query a batch for each column of an unknown pair, which was not timed. A text for a composite type is held up if PostgreSQL spells it anew, as `1.5` becomes `1.50`. So is one for a user's range type.
Of about 190 pairs that the attacker tried, three more are held up though they lose nothing: a `NUMRANGE` for a range of floats, a `BIGINT` for an `ean13` and a `FLOAT8` for a `cube`. A view that casts the last two to text avoids that.
