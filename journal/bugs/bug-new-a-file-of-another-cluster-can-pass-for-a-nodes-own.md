# A file of another cluster can pass for a node's own

This concerned what 1e53fc6 and earlier builds wrote. It was what remained of [two](bug-new-a-file-that-was-copied-in-was-read.md) wider [bugs](bug-new-a-file-of-a-clone-was-read.md).

**Shows as:** a store that claims the ticks of a file from another cluster. A cold start can then serve that cluster's rows in place of its own.
Somebody must have copied the file into `tables/`, and all of these must hold:

- The list does not catch it: the file came before the list, the list is lost, the file was renamed, or it is from a clone.
- The stamps do not: its times are ones that this cluster committed under such a build, or before a downgrade to one. Or it is a snapshot that such a build
  wrote, in a generation that here began after its checkpoint.
- Its times fit its generation here. For a log file, that generation began in the same millisecond in both clusters, as the first always does, and the first
  after a clone is made. For a snapshot, that generation ended here no earlier than its checkpoint.

A downgrade to be0037a or earlier adds a second harm: the next upgrade can [set the node's own newer files aside](bug-new-a-file-that-was-copied-in-was-read.md), and the other copies must mend it.

**Cause:** nothing in those builds' records says who wrote them.

**Tried:** ticks that two segments of one generation hold count as damaged, and each file is checked against the times of its generation. That is all
that the ledger knows of an old file.

**No fix is possible from the node's disk and the ledger.** Take a node whose own log file is replaced by another cluster's, of the same generation and start.
In its twin, this cluster's clients sent those very rows at those times, the file is the node's own, and any ticks that it lacks were lost to damage. The bytes are the same in
both, and in the twin the file must be read, since it may be the only copy. Other nodes' copies could show that something is wrong, but there may be none, or none within reach, and
of two that disagree either may be the foreign one. Comparing them at a start was not built.

That holds for a file that came before the upgrade. One that comes later could be shown up by a record, made at the upgrade, of the files without stamps. That was not built either:
it would disown a node's own files when they are put back from a backup, or written after a downgrade.

**Fix:** None of those builds was released, so stamps are now mandatory. A folder that has a file without one is refused before anything in it is
written. A ledger that lacks a field is refused too. The excuses went: a missing stamp that matched any, fields that read as their defaults after any
decoding error, and the list's names of older files.

**Cost:** One more read of each file at a start. A cluster of those builds must be dumped with c356bd0, and loaded anew.

**Test:** `crates/store/src/tests/cases.rs`, `a_folder_with_a_file_that_has_no_stamp_is_refused_and_left_untouched`, and `tests/upgrades/test_samples.py`
with a folder that such a build wrote.
