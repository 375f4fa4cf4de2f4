# How does the suite stop failing by chance?

**The problem.** Three of four full runs failed, each in one test of some 3,600, and each in another. Stages ran under `set -e`, so a failure hid all that came after it, and the output ended before the failing line.

## The causes

| Test | Whose fault | Now | Runs since, side by side at a load of about 100 |
| --- | --- | --- | --- |
| A join while every sync takes 1 s | The product's | [Mended](1130-why-did-slow-disks-end-terms.md). A new test makes one disk quick for a moment, which used to fail every time. | 50 of 50, each |
| A worker that is twice kept from running | Both | [Mended](bugs/bug-new-a-held-worker-silenced-its-node.md) | 50 of 50 |
| Random upstream histories | The product's | [Mended](bugs/bug-new-two-first-sinks-raced-for-their-table.md) | See there |
| The starved backup | The test's | It judged the command's first line, and now reads on to the verdict. | 50 of 50 |
| Deletes on a disk that another program filled | The product's | [Mended](bugs/bug-new-deletes-stuck-between-two-marks.md) | 59 of 60 before, and 30 of 30 after, which alone proves little |
| The audit's wrong error | The product's | [Mended](bugs/bug-new-a-late-subscriber-was-told-that-its-view-was-dropped.md) | 30 of 30 |

Five of six were real bugs, so a quieter machine would only have hidden them.

## The choice

- **Seeds.** Python's `random` is seeded by the test's name, and property tests by one number. A search for new cases has to be asked for.
- **Data in memory,** but for the tests of disks, of spilling and of the crates. Tests only kill processes, so a real sync proves nothing, and one test's writes stalled another's.
- **Cores apart** for the tests whose source reads the clock, sleeps or slows a disk. `conftest.py` finds them, so a new one needs no mark. We first gave them twelve cores of 32. They then ended after 9 minutes and the rest after 39, so they have eight, and the known bugs follow them there.
- **Every stage runs,** and the failures are named first and last.

No limit was widened, and nothing is retried or skipped. A model that had not written these changes read them for that.

A full run in a fresh clone then took 28 minutes, and met two more races. One test read `system.views` before its view had a row there. The other [raced a rebuild](bugs/bug-new-a-rebuild-goes-on-through-deleted-rows.md).

## What is not explained

In one run at a load of 130 to 160, two tests of random queries were refused in one process, one after the other, since three nodes had not finished a tick. Their neighbours took nine times as long as they do alone.
Both passed alone, on the same build, in 19 and 12 s. We take it for the load, but the nodes' logs were not kept.
