# When is a producer forgotten?

**The problem.** At f0d07c3 a producer's record stayed for ever, so clients that make up a name for each run piled them up. And a
batch's hash had its table's name in it: after `DROP TABLE` and `CREATE TABLE`, the same batch was answered as a duplicate, and the new
table stayed empty. The hash now has the table's id, so such a batch is refused, with the number that is expected.

**What a record takes.** By a node's `stored_bytes`, 12 s after the last write: 46 bytes for each of 200 producers of one batch, and
11.9 kB for each of ten producers of 1,500 batches. Of that, 8.2 kB are the 1,024 hashes. An idle producer has nothing else.

**Options.**

- Forget an idle producer after some time. A batch that is sent again later would take effect twice.
- Keep only an idle producer's last batch. One that died 1,024 batches ahead of its answers could then not send them again, and
  the last 1,024 are promised.
- Keep 32 bits of each hash. That saves a third, and lets one in four billion reused numbers pass for a duplicate.

**The choice.** None of these. A record is kept until `DROP PRODUCER`, which takes over the producer as a new stream does, and
retracts the whole record in one tick.
