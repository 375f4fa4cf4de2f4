# Views are not always fresh at full size

**Showed as:** With 128 workers at 6 million updates a second, p99 freshness passed 2 s in two minutes of thirty. Views trailed for up
to 13.5 s after a machine was destroyed, and a thousand nodes were never fresh. [The figures](../../docs/results.md) have the detail.

**Cause:** See those figures, and [280](../280-what-does-a-takeover-wait-for.md). Every answer that was checked was right.

**Fix:** In part. The worst of a bad day is now 6 to 7 s, and a thousand nodes are still not fresh; see [750](../750-who-waits-longest-after-a-failure.md).

**Test:** None on one machine: the load has three billion records, and took 64 machines.
