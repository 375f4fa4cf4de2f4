# When are snapshots due, and how much of a disk must stay free?

Both answers follow from one fact that we first overlooked. A node has one log for all its shards, so the log is freed only
when *every* shard has a new snapshot. Until then the disk holds both.

## Within three times the live size

    ./test -s --timeout 0 --size wide -k 'churn and integers'
    ./test -s --timeout 0 --size wide --nodes 3 --seconds 60 -k long_text

The figure is the worst node's peak, less 32 MiB, over the live size of its copies. One run each, on a shared machine.

| Snapshots are due when | Larchmont, 30 minutes | Long text, 5% replaced each second |
| --- | --- | --- |
| Log and present snapshots pass twice a size halfway between live and stored (5f3d419) | **3.09** | |
| The log and the snapshots *to be written* pass 2.5 times the live size (d977508) | 2.66 | **3.03** |
| The same, counting the last 3 s of log twice (e226746) | | 2.71 |

The first rule forgot that a snapshot is the shard's chunks as they are, garbage and all, which is up to 1.8 times the
live size. The second forgot the log that arrives while snapshots are being written. We did not try merging for a
snapshot, which would write less and cost the owner a pass over the shard for each copy.

## On a disk that is nearly full

Inserts first stopped when the free space, less *at most half of it* for the log, reached the reserve. A test then filled a
160 MiB disk within seconds, and a `DELETE` was refused: snapshots had begun that could not all fit, and took the room
that was kept for deletes. Inserts now stop while the whole log can still become snapshots, and none is begun unless all
will fit (91b7a8b).

Another program can fill a disk at once. Then not even the empty ticks that reads wait for can be saved, and a cluster
whose three disks were filled answered nothing for 18 s. So each node keeps a 4 MiB file, and deletes it when the disk is
full. It looks four times a second, and not only when it appends, since a full consensus log starts no tick (13f929c).
