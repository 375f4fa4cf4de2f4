# A rollback's room left out its scratch files

**Found by:** a test that failed once in a full run on a busy machine.

**Showed as:** A producer filled the disks while a `DELETE` of 96 MB was open. After `ROLLBACK`, the last parts of the rollback were refused for 90 s and more with "a node's disk is full".

**Wrong guess:** That recent changes to which history is kept, and to when checkpoints wait, had caused it. In runs of twelve at once, 7f0a0307 failed 1 time in 10, and stalled for a minute in another. The build with those changes failed 2 times in 10.

**Cause:** Inserts left as much room as the staged write had taken of the log. But a rollback's rows also go into their owner's arrangements, where they cancel nothing until it ends. The producer had filled memory too, so as much went to scratch files.
In one failure, on a disk of 700 MiB, the tables' files grew by 91 MiB during the rollback and the scratch files by 56 MiB, which nobody had kept. That left 76 MiB free, and deletes that have been stopped go on only at about 83 MiB.

**Fix:** Each node also counts what was staged to its own shards. Inserts must leave that much more, less what the arrangements can still keep in memory (`node::replicas::undo`). The test then passed 60 times in 60, ten at once.
Keeping scratch files out of the rollback's room was not tried: the rollback would then be short of memory instead.

**Test:** `tests/disks/test_full_staging.py`, which shows it only now and then, and the unit tests of `node::replicas::undo`.

**Cost:** While a staged write is open on a node whose memory is full, inserts are refused sooner, by that node's share of the write.

**Still open:** Read from the code: what a rollback adds to indexes and views can go to scratch files too, and is not counted.
Nor does a disk give up its ballast while it has more room than stops deletes, but less than lets them go on again. That is where these disks stayed.
