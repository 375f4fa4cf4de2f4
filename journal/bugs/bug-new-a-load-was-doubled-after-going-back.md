# A load was doubled after going back

**Found by:** a model that tested the operator's tools.

**Showed as:** A file was loaded by the new command during an upgrade. After going back, a4d8d79 loaded it again.

**Cause:** The new command left nothing under the name that a4d8d79 looks for.

**Fix:** At the cluster's first version it leaves a mark there. a4d8d79 can't compare that with the file, and refuses it.

**Test:** `load_by_both` in `tests/real_upgrade.py` at 7f0a0307. No cluster can go back to that release any more.

**Cost:** a4d8d79 can't finish such a load. Later files of that table are checked as after a load of that release, by a scan.

**Since replaced:** A load is known by [its label and its checksum](../820-how-does-a-load-know-a-file-again.md). The samples and the stops described here went, with their tests. 7f0a0307 has them.
