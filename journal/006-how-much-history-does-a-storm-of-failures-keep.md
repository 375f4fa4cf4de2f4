# How much history does a storm of failures keep?

## The problem

A subscriber has 15 s after a failure to resume, so history is kept for it, and a rebuild replays whatever is kept.
[Journal 005](005-what-does-a-cluster-owe-while-it-limps.md) bounded that for one coordinator. [The audit](080-do-the-promises-hold-on-real-machines.md)
then failed a machine every 6 s, coordinators too. At 4f31ff6 stored updates went from 2.2 to 12 million, rebuilds from 1.5
to 15 s, and one cluster acknowledged nothing for 300 s.

There were two causes. The first was the one we guessed: the windows lived in the coordinator's memory, so each new one
had to open a fresh window at the oldest time. A test that restarts all nodes seven times shows it at c217f85.

The second we saw only in the logs. Windows were counted in time of *service*. But a cluster that serves for one second in
six is catching up during that second, at up to 2 million updates a second against 235,000. Sixteen such seconds hold the
input of minutes. So longer rebuilds leave less service, less service stretches the window, and a longer window makes longer
rebuilds.

## Options

All keep the windows in the ledger. Only the last was built; the others fail by argument.

| A window is used up by | Why not |
| --- | --- |
| Service alone | The loop above stays. |
| The clock alone | A subscriber that asks in time, and must wait out a second failure, is refused by the first commit after it. |
| **Service, and outages too, except for its last 4 s** (in a8ddc82) | Chosen. |

Rebuilding without history and filling that in later would avoid the problem altogether. It needs a second kind of rebuild
round, in which readers of the past wait, and we did not try it.

An outage is measured by the ticks' times, since no steady clock spans coordinators. If most voters' clocks jump forward
during a second outage, a window can shrink to its last 4 s. The result is an explicit `OUT_OF_RANGE`.

In the module's tests, 5 s of service between short pauses keep under 20 s of ticks, and 1 s between outages of 5 s keep under
11 s. What it did on real machines is in [journal 082](082-what-did-the-audit-itself-miss.md).

## A view that failures keep starting over

The same audit saw `CREATE MATERIALIZED VIEW` wait over 20 s. A build may rightly take minutes, so its wait was renewed by
every sign of life from an owner, and between two failures there always was one. Our first rule (a8ddc82) went by when the last
outage had ended. It turned out that one pause of 2 s, at the wrong moment, then failed a build, and that our test had picked a
lucky moment. Now the node adds up the time in which ticks stand still. After 13 s a request ends if half of its time was lost,
or 13 s in all, or if it is set back a second time. So a long build outlasts one short failure, but with a series the statement
ends in SQLSTATE 40003, and the build goes on without it.
