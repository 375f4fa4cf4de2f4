# Why was a start slow?

**The problem.** A node bound its ports, and then read the head of every record in every file, one after another, before it answered anything.
On a disk where a read takes 5 ms, `/health` was silent for 15 s with only 237 MiB stored. A liveness probe would restart such a node for ever.

**The limit.** A head says where the next one is, so the reads of one file are a chain. But files are independent, so the floor is the longest
chain, or the disk's rate of operations.

| Option | Verdict |
| --- | --- |
| Answer the two checks from the moment that the port is bound | Chosen. Other requests wait for the start as before, so no client needs a new retry. |
| Read 32 files at once | Chosen. The results are applied in the old order, so the store decides just as it did. |
| An index at the end of each snapshot | Not built. It needs a new format, and most files have only a few heads. |
| Read a snapshot's heads on first use | Not built. It would move the reads into a takeover, and a copy would count as whole unseen. |

**Measured.** Three nodes of four workers, 20 million rows, and one node restarted with 5 ms added to each read. That delay does not limit how many
reads overlap, as a real disk would. One run each, on a busy machine: c356bd0 as a release build, and the new code as a debug build.

| | Files | Reads | `/health` | `/status` | Ready |
| --- | --- | --- | --- | --- | --- |
| c356bd0 | 974 | 2,459 | 14.9 s | 14.9 s | 15.7 s |
| Both changes | 879 | 3,313 | 0.2 s | 1.4 s | 2.0 s |

The first change gives the column for `/health`, and the second the other two. The extra reads are the check for
[mandatory stamps](bugs/bug-new-a-file-of-another-cluster-can-pass-for-a-nodes-own.md), one for each file.

**What is left.** A large base has a head for about each megabyte, so one of a gigabyte should take 5 s on such a disk. That was not measured.
