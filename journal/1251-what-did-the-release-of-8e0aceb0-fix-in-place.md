# What did the release of 8e0aceb0 fix in place?

**The problem.** The work after 8e0aceb0 took protocol 10, version 3 and format 4 for unreleased. It changed messages, added five rules to that version, stored functions and watermarks in that format, and wrote two samples anew.
Then 8e0aceb0 was released. An upgrade would have trusted views that it had saved, some of which are wrong, and that release would have opened folders that it can't read.

**The choice.** Protocol 11, version 4 and format 5. The samples of 8e0aceb0 are back as they were, beside a folder, a dump and a backup that its released program wrote.

Three of the five rules only choose a cheaper plan. Under version 4 they would have pinned every view with a `min`, a `max` or a semijoin, to be computed once by the old plan and then again by the new, in twice the room.
A new protocol computes every view again anyway, so they need no gate, and we deleted it. The two that change a meaning stay.

**What it cost.** All nodes stop for the upgrade, and the old program's commands are refused. A tester made 13 such upgrades, through staged writes, drains, loads and restores, and found [one view whose meaning changed](bugs/bug-new-between-symmetric-changed-its-meaning.md).

**What was taken out.** [`REPAIR` of Kafka sources](bugs/bug-new-a-repair-harmed-a-kafka-sources-rows.md), which could not be made safe by one more exception.
