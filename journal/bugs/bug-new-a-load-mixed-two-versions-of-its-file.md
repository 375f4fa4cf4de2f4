# A load mixed two versions of its file

**Showed as:** A file was overwritten during its load. All 20 million rows came in, from before and after the change, and only then did the load fail. A file that was replaced by a rename was loaded rightly, and failed too.

**Cause:** The path was looked at only after the last batch.

**Fix:** The open file is looked at after each part is read, and before that is sent. So what is in is always a beginning of the bytes that the checksum names, and those bytes can finish it.

**Test:** `test_no_row_is_loaded_from_a_file_that_was_written_anew_during_its_load` in `tests/loading/test_killed_loads.py`.

**Cost:** One `fstat` for each part. A change that keeps both the length and the time of modification is not seen.
