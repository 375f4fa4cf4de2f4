# What is a backup made of?

A dump passes every row through one machine, must end within the ten minutes for which a time can be held, and starts over if a
node fails. It has no users. None of that serves billions of rows.

## Taking one

| Option | |
| --- | --- |
| Each node scans its shards at a held time | Pins history in memory throughout, and can't tell what has changed since yesterday. Not built. |
| Upload the snapshots' files | They hold views too, which only the same build can use, and the rows of dropped tables. Not built. |
| **Upload the tables' chunks from the snapshots** | They are packed and immutable already, and to hold them takes only disk. |

A piece is named by its checksum. So "what the last backup lacks" needs no record, and no backup can spoil another. The price is that a
node reads all its tables from its own disk, even to send nothing.

**A failure has no mechanism of its own.** We first meant every replica to hold its chains, so that another could finish a dead owner's
shards. But to start again at a new checkpoint sends only what is lacking anyway, and also serves when the leading node dies.

**A saved checkpoint may lack a shard,** so each owner checks that its chains end at that time. It may also lack a table that was dropped
just after it began, which would have been restored with old rows or none. The catalog has no history, so a checkpoint is used only if the
same catalog was seen before and after its time.

## Restoring one

To put the files on the new cluster's disks and stamp them anew would be fastest. It would also add a way for rows to enter a cluster
outside a tick, and was not built. The command adds the pieces up and writes them as eight producers, by the code that restores a dump.
That limits it to one machine's speed, and each table must be read back within the time that one query has.

## Secrets

A stored verifier is SCRAM's salted password, which is enough to sign in with. Our SCRAM library is given that, and not PostgreSQL's safer
pair of keys. So a backup seals it under a key from the cluster's credentials.

Nodes use the command's keys for S3, and never their own, and write only where the command has left a mark.

## Measured

The test build, on 32 cores that had several times as much other work. 200 million rows of five integers were on three nodes of two workers,
with 100,000 inserts a second going on. The folder was on their disk. Sums over every column were checked after the restore.

| | Time | Sent |
| --- | --- | --- |
| The first backup | 3.1 s | 1.85 GiB |
| A second, at once, after 1% of the rows had changed | 0.8 s | 45 MiB |
| The restore, into two nodes | 46 s, and as much of the command's CPU | |

Against S3, only the tests' 300,000 rows were tried.

## A wrong guess: that shared snapshots are enough

That second backup was small only because it came at once. A chain is replaced by a base after 28 to 44 checkpoints, which is under
25 minutes if any table changes, and a shard of under 256 KiB is replaced at each one. So a nightly backup shared nothing with the last.

An owner whose chain is new now reads the last backup's pieces of that shard, subtracts them, and sends what is left. It gives up if that is
over half of the chain, as far as it has come. Below are 100 million rows, on nodes with `--memory 512MiB`, after 1% had changed and 46
checkpoints had passed. No snapshot was still shared.

| | Time | The nodes' CPU | Sent |
| --- | --- | --- | --- |
| Chains as they are | 1.8 s | 3.4 s | 865 MiB |
| **Their difference from the last backup** | 3.6 s | 8.0 s | 21 MiB |

The price is that CPU, and reading the last backup once.
