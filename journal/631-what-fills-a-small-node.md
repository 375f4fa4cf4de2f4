# What fills a small node?

A staged `DELETE` of wide rows [lacked memory](bugs/bug-new-a-staged-deletion-lacks-memory-on-a-small-node.md) on nodes of 256 and 512 MiB, whose table was tiny. We had guessed that its parts were too large.
`/proc` showed a greater cause: of an empty node's 109 MiB, 86 were the program's own pages, and they grew to 106. A large statement gets no memory past 70% of the limit.

| Option | Verdict |
| --- | --- |
| Leave those pages out of the count | Not built. `--memory` promises the size that the system reports. |
| **Unmap them, at most once a second, while the node is past 55%** | They then take 27 to 71 MiB. What mapping them again costs was not measured. |
| **Give a window of very wide rows at most 2 MiB,** and not 6 | Kept |
| **Cut batches to half a part** | Kept. A part of 1 MiB had come to 3, and so waited for room as a large write does. |

The three were measured only together. Two nodes of two workers had 124 columns, and three times deleted a third of the rows and rolled that back. Each line is one run on a busy machine, the first of a release build and the rest of a development build.

| | `--memory`; deleted | Rollbacks | Peak |
| --- | --- | --- | --- |
| Before | 256 MiB; 20 MB | The first had not ended after 20 s | 228 MiB |
| After | 256 MiB; 20 MB | 0.5, 0.7 and 1.7 s. The third `DELETE` still got 53200. | 194 MiB |
| After | 320 MiB; 25 MB | 0.2 to 0.4 s | 212 MiB |
| After | 512 MiB; 40 MB | 0.2 s | 277 MiB |

The manual asks for at least 320 MiB.

## A sink's backlog

With 384 MiB, a paused sink cut upserts from 921,000 a second to 385,000. A node then had 112 MiB of the program resident, and only 5 of its 389 MB of rows. Filters were counted at ten bits for each update, which for
34 million updates is nearly all that the arrangements may have. They now take ten bits for each distinct key. Reading and writing the history still costs, so the outbox of [journal 490](490-how-does-a-sinks-backlog-last.md) remains the cure.
