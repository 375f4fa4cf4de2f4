# A summer's date fell in the bucket before

**Found by:** a model that tried what users of other engines have reported.

**Showed as:** In Chicago, `time_bucket('1 day', day)` of 7 July was 6 July at 01:00, and a Monday was in the week before.

**Cause:** The date became an instant at local midnight, and was then counted in days of 24 hours from a midnight in winter.

**Fix:** A date is counted as a `TIMESTAMP`, and only the bucket's start becomes an instant. The result keeps its type, so no view's columns change. An origin that is an instant still counts in instants. `date_bin` of a date from a `TIMESTAMP` had the same fault, and now gives a `TIMESTAMP`, as PostgreSQL's does. From any other origin PostgreSQL's own `date_bin` is a day early in summer, and ours follows it.

`date_trunc`, `TUMBLE`, `HOP` and `SESSION` were compared too, over the three types in ten zones, and were right. `time_bucket`, `TUMBLE` and `HOP` got the offset by which a day starts at another hour.

A retraction computes its generated columns anew, so a stored table with the old result would have missed its rows, and a restore would have failed its checks. Such a table keeps the old rule (`Rule::DatesOnClocks`).

**Test:** `test_a_bucket_of_dates_starts_on_its_day_in_any_season` in `tests/queries/test_time_zones.py`, and `tests/upgrades/test_earlier_buckets.py`.

**Cost:** A table that keeps the old rule goes on computing the old bucket, until that column or check is replaced.

**An independent check, by a model.** 1,101 days in a row were compared with DuckDB, for four strides, five origins and offsets, and six zones, among them those whose clocks change at midnight. They differ only where a bucket starts on 30 December 2011 in Samoa, which had no such day. Dates and offsets as parameters were right too.
