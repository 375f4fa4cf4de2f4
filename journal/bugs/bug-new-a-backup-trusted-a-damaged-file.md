# A backup relied on an earlier one's damaged file

**Found by:** a model that listed the defaults that go against the documents' promises.

**Showed as:** After one bit had flipped in a file, every later backup reported success, and none could be restored.

**Cause:** Without `--verify`, a file that was there already was trusted by its size.

**Fix:** It is always read, and replaced if it differs.

**Test:** `test_damage_is_refused_before_anything_changes_and_the_next_backup_mends_it` in `tests/backups/test_backups.py`.

**Cost:** Each backup reads all that it does not send, which S3 may charge for. The time was not measured.
