# A view that was set aside lost the guards of its windows

**Found by:** two models, which tested connectors and restores from outside.

**Showed as:** Once an upstream migration had set a view with `EMIT ON WINDOW CLOSE` aside, its closed windows could be written to, a replacement with other windows passed over an event, and no table's events expired. A restore left the view out, and then let its events expire.

**Cause:** The guards looked for the view among the relations that have a plan.

**Fix:** A `_closed` table's owner is found among the definitions. Our first fix left out `ALTER TABLE`, which a third model then used to overwrite windows. It is refused too. A view that takes over closed windows must begin where they end. Only the tables beneath a view that is set aside keep their events for it. A `_closed` table that a restore has brought back alone keeps all events, until an administrator creates its view again or drops it.

**Test:** `tests/views/test_set_aside_windows.py`, and `test_events_wait_for_a_view_that_a_restore_has_left_out` in `tests/backups/test_restored_windows.py`.

**Cost:** After such a restore no table's events expire, since nothing says which the view read. Until the view is created again, its `_closed` table takes writes as any table does.
