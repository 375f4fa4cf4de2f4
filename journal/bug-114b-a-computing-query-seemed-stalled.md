# A query that computed was taken for stalled

**Showed as:** A query that computed for over 20 s before it scanned a table failed with 72000.

**Cause:** Its lease was renewed only while it waited for a scan's rows.

**Fix:** The lease lasts for as long as anyone waits for the statement's next rows (`Source::in_use`). The limit of ten
minutes stays.

**Test:** `crates/node/src/read/holds.rs`, `a_hold_lasts_while_its_reader_computes_but_not_for_ever`
