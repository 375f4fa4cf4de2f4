# Windows closed on a restored source's old rows

**Found by:** a model that tested the operator's tools from outside.

**Showed as:** After a restore, a window that joined a paused PostgreSQL source closed for good with 10 in place of 30.

**Cause:** A restored source may be read beside other tables, so that a restored cluster can be looked at. An ordinary view heals when the source catches up, but a closed window does not.

**Fix:** No window closes on such a source. From its `RESUME` until it has caught up, it stands still as any paused source does.

**Test:** `test_no_window_closes_on_a_restored_sources_rows_until_it_has_caught_up` in `tests/backups/test_restored_windows.py`.

**Cost:** Those views' events wait meanwhile.
