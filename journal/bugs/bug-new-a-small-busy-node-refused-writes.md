# A small, busy node refused writes while its disk was empty

**Showed as:** In [the full audit](../642-does-everything-hold-at-once.md), a node of 512 MiB and two workers stayed at 400 to 414 MiB, with 77 MiB of arrangements. Inserts were refused for 17 s,
and twice an index of 5 MiB was emptied. At 384 MiB writes were refused with no fault at all.

**Cause:** Too little could be spilled. About 105 MiB of each node were the program's own pages. The rest was not weighed.

**Fix:** [Journal 631](../631-what-fills-a-small-node.md) unmaps those pages, and was written for another bug. The same seed then had no refusal. Other changes came between the two runs, so it is not proven that this one did it.

**Test:** `test_a_small_busy_node_refuses_no_write_while_its_disk_has_room`, in `tests/faults/test_faults_everything.py`. It met a refusal within 45 s at 2cb1902.
