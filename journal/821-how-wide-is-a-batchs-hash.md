# How wide is a batch's hash?

## The problem

A producer's record had one number for each batch: 32 bits of a hash of the rows as they were sent, and 32 of the rows as the
table took them. Either sufficed, so another batch under a used number was acknowledged and lost once in 2^31. It need not be
chance: CRCs are linear, and the one-row batches `0` and `0x105EC76F1` collide.

## The options

These were settled by argument.

| Option | What goes wrong |
| --- | --- |
| Require both halves | A batch that is sent again after an `ALTER` is refused. That is why there are two. |
| One hash of 64 bits, as sent | The same rows in another type, or after a rename, stop being a duplicate. Nothing tells an old record from a new one. |
| A fourth column in the record | The record is a table in every folder, so all its snapshots and logs need a migration. |
| **A second row for each batch** | The record doubles. |

## The choice

The second row has the batch's number, the largest time, and the hash as sent. `saved.rs` alone knows that: it splits a batch
when it writes and joins it when it reads. Both rows commit in one tick, and leave together.

A batch without a second row is from an earlier release, and is compared by the old halves. So nothing is migrated, and those
batches keep the old odds until the producer's next 1,024 have replaced them.

Both hashes are CRC-64/NVME, which the one already was before it was cut short. Another batch now passes once in 2^63, since
either of two may match. Someone who wants to can still make two batches collide, but only of their own producer.

## Other short hashes

We searched for hashes of under 64 bits that decide identity. The CRC-32s of chunks, logs and frames look for damage, and hash
tables compare their keys. A schema's 32-bit fingerprint only checks a chunk that its file's name has chosen already. What
remains is the digest in a Kafka source's position, and the time in a PostgreSQL source's, which share 64 bits with other things.

## An independent check by a model

7f0a0307 saved a batch, and then the node was upgraded and a column added. The batch was a duplicate with its columns in another order, as `int8`,
as floats, as a dictionary and as `large_string`. It was refused with its rows swapped, or with an empty text for its NULL. Nothing was found.

The positions of sources were read, and left. Their 28 and 31 bits are asked only after an upstream has lost or replaced its log, and only
of a message at the very same offset, or a commit that ends at the very same byte. Such an accident is missed at most once in 2^28. [They were widened after all](bugs/bug-new-a-sources-fingerprint-was-short.md).
