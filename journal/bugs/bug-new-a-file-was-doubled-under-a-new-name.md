# A file was doubled under a new name

**Found by:** a review of the known limits, and a model that tested loads from outside.

**Showed as:** A file was renamed, copied or hard-linked, and its folder was loaded again. Its rows were doubled. So were those of a partition with a symbolic link `latest` beside it, the second time with NULL for the partition's column.

**Cause:** A load was its label and its checksum, so nothing knew bytes alone. A link's target was given the partitions of the link's path.

**Fix:** Each table has marks for the bytes that it was given, by partition. An unlabelled file with such bytes is refused, unless the table has been emptied since. The run loads its other files, and then fails. At first it did so in any table, and a model that attacked this fix showed that a key's changes were then applied out of order. So with a primary key or a watermark it stops there. To pass over it in silence would lose the second of two days with equal sales. A file has its target's partitions as well as its link's, and is refused if they disagree. What such a file was called before is still looked up.

**Test:** `tests/loading/test_copies.py`.

**Cost:** Two more ticks for a new file, and four more lookups for one that is in. Two files that happen to be equal need a `--label` for the second. Earlier releases' files are known by their bytes only once a run has met them again under their own names.
