# A restore could not fill closed windows

**Found by:** a model that tested restores from outside.

**Showed as:** A restore failed to read some rows, and every later run ended in `only view "v" can change table "v_closed"`. Meanwhile no watermark moved.

**Cause:** Views were created though rows were missing, and such a view keeps all other writers out of its table.

**Fix:** It is created only once all rows are in. If it exists already, and its table would have to be filled, the restore is refused before it has stopped anything.

**Test:** The two tests of closed windows in `tests/backups/test_saving_and_restoring.py`.

**Cost:** None.
