# What does an earlier version leave behind?

## The problem

7f0a0307 could run beside nodes of the first cluster version. That took 47 checks in 36 files, second forms of two messages, and a fallback in both clients. The next release
changes the tick and the wire, so its upgrade stops all nodes anyway. But its folders, dumps and backups must open, and some hold tables that are pinned to the first version.

## What stays

The checks were of three kinds. Those that chose a message or refused a statement "during an upgrade" are gone. So are those that only chose a view's plan or its limits, since views are
computed again. Six change what a stored definition means, and stay as the list `Rule` in `sql/src/version_gate.rs`.

## How a stopped cluster comes to the new version

This release has version 3, which makes earlier ones refuse its backups and dumps with no new format, and folders have format 4.

| Option | Why not, or why |
| --- | --- |
| Raise it in memory while the catalog is read | Stored entries would not say by which rules they were written. One rule decides a column's stored type, so a mistake there misreads rows. |
| Let the review raise it within a second, as in a rolling upgrade | Statements in that second would need every deleted check. |
| **Commit the usual raise before the first use** | `Node::catalog` and every change do it. It asks no node, since the handshake admits only builds that have the version. Pinning is the code that rolling upgrades use. |

A view that the raise pins is computed twice: by the old rules, and then as its successor. A `DROP` that lets a recovery finish can't wait for a tick, and goes first.
A new cluster starts at version 3, so it never says `Upgrading`. We also deleted the step that raises an unused cluster for its first client,
and had to put it back: a later build founds a cluster at its oldest version, and the fault test's restore of a newer backup was refused.

## How later upgrades stay tested

Tests change a byte in a copy of the program, which then has a next version with another `initcap`. That code shipped in releases.

| Option | Why not, or why |
| --- | --- |
| Delete it, and test in the crates | We began so. It would have ended the tests of rebuilds under load, and a fault test's upgrade. |
| A cargo feature | It would be one of `repr`, so every crate would be compiled with it and without. |
| **`cfg(debug_assertions)`** | The tests' build has them, and no release does. |

The rehearsed message is gone, so no test sends two forms of one. The benchmark of upgrades needs debug assertions, or `--alike`.

## Samples

No test can build an old release, so `tests/samples` has archives: three secure nodes' folders with a backup and a dump, and a folder that was killed between its raise and its rebuild.
The tests of the first three also pass with 7f0a0307 itself, so they ask for nothing that it did not do.

## An independent check by a model

Three secure nodes of 7f0a0307 had tables with and without keys, altered defaults, sequences, views, indexes, a hot key, a user's grants, a secret, a PostgreSQL source and sink, two Kafka sources and three Kafka sinks.
They were killed under two producers, in the middle of a load of 3,000,000 rows, and started on this build. A second run also killed one to three nodes at random, eight times within 1.2 s of each start.

In both, each acknowledged batch was there once, no sequence repeated a value, and the rights were the same. The sources, the PostgreSQL sink and the table's Kafka sink caught up, and the load went on from its place.
The old program's backup and dump were restored, its folder of backups took a new one, and its `backup` command was refused. The tutorials' commands are those of 7f0a0307, and one message differs.

It found [the hint of a view's Kafka sink](bugs/bug-new-a-sink-was-told-to-subscribe-again.md), and [a mark on every serial key](bugs/bug-new-an-upgrade-marked-every-serial-key.md).
A source's shapes were still written so that a4d8d79 could read them. That code is gone, and what it stored is still read.
