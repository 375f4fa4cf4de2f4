# A restore let a new producer skip its batches

**Found by:** a model that tested backups from outside.

**Showed as:** A table was emptied and restored in its own cluster. A producer that had begun after the dump kept its number, so the batches that it sent again were acknowledged as duplicates, and lost.

**Cause:** The restore compared only the producers that its manifest listed.

**Fix:** One that is not listed, and has saved a batch after the manifest's time, is ahead like any other. The restore is refused, with the `DROP PRODUCER` to run.

**Test:** `tests/backups/test_in_place.py`.

**Cost:** A dump that is restored beside other tables with producers at work needs `--keep-producers`, since a producer's record does not name its tables.
