# Which allocator?

## The problem

We want two things that pull apart. A busy worker should reuse memory without page faults: with mimalloc's purging,
[merge steps took up to 20 ms](014-how-small-is-a-chunk-and-how-short-a-merge-step.md). And memory that is not needed must
go back to the system, since both `--memory` and the 3x promise are about resident memory. With mimalloc alone, a node
with under 10 MB of rows had 200 to 600 MiB resident, and refused writes.

## What was built

Nearly all bytes are chunks and Arrow buffers of 32 KiB and more. They come from one best-fit heap of whole pages
(`crates/heap`, about 350 lines), and the rest from mimalloc. Freed pages stay warm and are used first. They go back
when they have not been needed for 8 s, on a thread that is no worker, or at once when the node is short.

## What was measured

One node, one worker, 5 million parcels, 400,000 updates a second. Two runs each at 90effd1, the commit that holds the
others, on a machine that was shared and heavily loaded. mimalloc has no huge pages in that build.

    DELTRIE_ALLOCATOR=mimalloc deltrie bench larchmont --nodes 1 --parcels-per-worker 5M --rate 400k --mix steady --seconds 20

| | Page faults a second | Peak resident, MiB | Busy cores | Longest step, ms |
| --- | --- | --- | --- | --- |
| The heap | 348, 386 | 368, 365 | 0.28, 0.25 | 12, 12 |
| mimalloc | 3,207, 3,941 | 392, 426 | 0.27, 0.25 | 11, 12 |
| mimalloc, never purging | 2,293, 1,814 | 498, 464 | 0.25, 0.25 | 10, 7 |
| jemalloc, with its background thread | 2,713, 4,087 | 421, 455 | 0.26, 0.19 | 9, 9 |

The heap takes a fifth to a tenth of the faults, and has the lowest peak. **It saved no CPU that this run can show**, and
its steps are no shorter. We kept it for the memory, and because the node can ask it for a given number of bytes back
at once, which [the budget](091-what-does-the-memory-budget-count.md) rests on. jemalloc would be a fair second choice.

Its one lock is the cost. In a profile with two workers, its two main functions took 1.1% of the CPU. We did not measure
a node with dozens of workers, where a cache for each thread may be needed.

## What we guessed wrong

We thought that the large blocks were the whole story. With the heap, 16 nodes still weighed up to 219 MiB more than when
empty a minute after 90% of their rows were deleted, with 12 MiB live (2b17ebc). `/proc/PID/smaps` of a smaller run showed
70 to 100 MiB of small blocks, 31 MiB of the program's own code, and 55 to 71 threads in a node with one worker.

- Pools had a thread for each of the machine's cores, and each kept pages of its own. They now follow `--workers`.
- tokio's spare threads take turns, so four syncs a second kept dozens alive, with their buffers. They now last 0.5 s.
- A thread that is about to sleep hands in its empty pages.
- Linux fills in freed holes to make huge pages. Those are now off while a third of the heap is holes.

With all four (5f3d419) the same nodes were at +114 MiB after 10 s. We did not measure them one by one.
