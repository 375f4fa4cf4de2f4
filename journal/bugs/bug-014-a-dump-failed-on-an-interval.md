# A dump in Parquet failed on an interval

**Showed as:** The default dump, and a dump of one view, ended in an error if a column was an `INTERVAL` (cases 14, 41a).

**Cause:** Parquet's writer refuses that type.

**Fix:** A format's own types are used only for a short list that it is known to keep. Any other goes as text, which is read back
and compared while dumping. See [167](../167-how-does-a-restore-know-it-restored.md).

**Test:** `tests/loading/test_restoring.py`, `test_random_schemas_names_and_values_come_back_from_every_format`.

**Cost:** The dump's format has changed. Older dumps still load.
