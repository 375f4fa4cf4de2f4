# A query that computed was taken for stalled

**Showed as:** A query that computed for over 20 s before it scanned a table failed with 72000.

**Cause:** Its lease was renewed only while it waited for a scan's rows.

**Fix:** The lease lasts for as long as anyone waits for the statement's next rows (`Source::in_use`). The limit of ten
minutes stays. Owners likewise keep a scan that is unread for as long as its time is held, and not just for 40 s, unless
writes have no room.

**Test:** `crates/node/src/read/holds.rs`, `a_hold_lasts_while_its_reader_computes_but_not_for_ever`, and
`tests/subscriptions/test_readers.py`, `test_a_scan_that_rests_while_its_transaction_works_goes_on`

**Cost:** An abandoned scan keeps its chunks for up to ten minutes if another reader holds its time or an earlier one.
