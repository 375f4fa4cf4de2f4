# `round` did not round nanoseconds

**Found by:** a model that tried times as Go and Java write them.

**Showed as:** A source stopped at a time with nine places, and no option let it go on.

**Cause:** Whole microseconds were required whatever the rounding.

**Fix:** With `round` or `--round`, times are rounded, from text, counts and typed columns alike. Intervals are not.

**Test:** `test_nanoseconds_are_rounded_only_if_that_is_asked_for` in `tests/connectors/test_kafka_declarations.py`.

**Cost:** None.
