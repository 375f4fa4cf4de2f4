# A file was doubled by its other name

**Showed as:** A folder was loaded with `--label`, a file in it grew, and the folder was loaded without: the old rows came in again. A labelled load that was killed began anew without its label, and 5 million rows became 10 million. A folder with `latest.csv`, a link to `may.csv`, loaded both.

**Cause:** A labelled file counted under its name only as finished, and did not use that name up. A link's target was not looked at.

**Fix:** A file takes all its names before its first row: its label, its own name and its target's. Without `--label`, each of them can keep it out. A load that began by one name can go on only by that.

**Test:** `test_a_file_that_has_grown_since_it_was_loaded_with_a_label_is_refused_by_its_name` and the next in `tests/loading/test_loading_again.py`, and `test_a_killed_load_is_not_begun_again_by_another_label_or_name` in `tests/loading/test_killed_loads.py`.

**Cost:** Two more marks for a labelled file, and two reads for each earlier file with its name. A copy or a hard link with another name is still another file.
