# No write succeeds while all disks are very slow

**Showed as:** While each sync on each of three nodes took 3 s, and queued behind the others, no write was acknowledged in 40 s.
At 2 s that happened in one run of two. At 1 s each write took up to 7 s. Writes went on at once when the disks recovered.
With two nodes, of which one took 11 s for each sync, none was acknowledged in four minutes, at e6ebbe2 as at 945503b.
With three nodes at 1e53fc6, of which one took 1 s for each sync and another was dead or cut off from the coordinator, writes were acknowledged
only every 7 s, and none from the 36th second to the 60th. A slow coordinator beside a cut link is [another bug](bug-new-a-slow-coordinator-resigns-though-no-other-can-be-elected.md).

**Cause:** A tick needs several syncs in a row, and took up to 15 s. Ticks still commit, but a write that waits for one and is saved in the
next passes its deadline. No node is slower than the rest, so none is left out.

**Fix:** None yet. Deadlines could grow with the time that syncs take, but then a request would wait for more than 15 s. Fewer syncs
were tried, with one writer for about a minute: the test sync of `control::meter` rested eight times as long as it took, and no checkpoint
began while the log's sync took over a second. With both, at 2 s, one run acknowledged every write in 8 to 12 s, and another only its first
two. At 3 s two runs acknowledged none. Neither was enough by itself, and neither was kept. A write may wait for two open ticks and then for its
own, and each syncs the tables' log and then the consensus log. So the rules for eviction are not the cause: what is left is to answer later than
the promised 15 s, or to commit with one sync, which would be another design.

**Test:** `tests/known_bugs/test_promises.py`, `test_writes_go_on_while_every_sync_takes_three_seconds`, which is expected to fail. It
asks for five writes in a row, since a single one is sometimes lucky.
