# A dump was reported before its folder was on disk

**Showed as:** No sync of the folder's parent was seen, so a power loss could take the dump.

**Cause:** Only the files and the folder itself were synced.

**Fix:** The parent of each folder that is made is synced.

**Test:** `crates/deltrie/src/files/dump.rs`, `each_folder_that_gets_a_new_entry_is_synced`.
