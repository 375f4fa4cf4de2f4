# A restore obeyed whatever its dump said

**Showed as:** A reader's dump could have an administrator run a `GRANT`, or load a file from elsewhere.

**Cause:** Statements and paths in `dump.json` were used unchecked.

**Fix:** Before anything is done, each definition must be one `CREATE` of its own name, and each file, with links followed,
must be within the folder.

**Test:** `tests/loading/test_restoring.py`, `test_a_dump_can_neither_run_other_statements_nor_read_other_files`.
