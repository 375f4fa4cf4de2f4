# A refused sink's lag began again at each retry

**Found by:** a model that used sources and sinks as a carrier would.

**Showed as:** While its destination refused a row, a sink's `lag_ms` never passed about 5 s, so no alert fired.

**Cause:** Each attempt merged its backlog into the latest time, and reported that time as its oldest. It also cleared the last error as soon as it had connected.

**Fix:** Merged changes and snapshots count from the last time before them. An error stays on show until an attempt has committed.

**Test:** `test_its_lag_grows_and_its_error_stays_while_a_row_is_refused` in `tests/connectors/test_sinks_go_on.py`.

**Cost:** Each attempt commits its first time at once, even if that is empty.
