# How were the manual's contradictions settled?

The model that listed [the promises](../tests/PROMISES.md) found 20 places where a4d8d79's documents disagreed. We wanted the stronger promise
wherever a fix was possible. This is what became of each, by a search of the documents for both sides of it.

| No. | About | Settled by | How |
| --- | --- | --- | --- |
| 1 | Bad disks | wording | A machine that is down counts as one. [No fix](bugs/bug-new-a-write-on-two-lost-disks-of-three.md) keeps such a cluster available. |
| 2 | Wrong answers of connectors | fixes | A sink checks its key, and a source its topic. The known issues list what is left. |
| 3 | Freshness | wording | 2 s is a promise, and a known issue breaks it. |
| 4 | Old dumps' meaning | both | A restore goes on past a refused statement. Zone rules and `[:alpha:]` stay as a4d8d79 changed them. |
| 5 | a4d8d79's changes with no step | nothing | Its notes stand as they were released. |
| 6 | Passwords without TLS | wording | Our own clients send none in the clear, and the manual says so. |
| 7 | Full memory | wording | The manual admits that inserts are refused. |
| 8 | Locks | wording | 20 s, on every page. |
| 9 | 15 seconds | a fix | [One deadline for a request](bugs/bug-new-a-locks-queue-has-no-deadline.md). |
| 10 | Unnoticed loss | wording | Two cases, and three settings. |
| 11 | Rolling upgrades | wording | They roll. A build that differs is left out. |
| 12 | Going back | wording | Not from format 2. |
| 13 | Superseded producers | a fix | [The cluster tells a rival from a late stream](bugs/bug-new-a-producer-took-its-name-back-from-a-rival.md). |
| 14 | Exact values | wording | The exceptions stand beside the rule. |
| 15 | Constraints with no effect | a fix | They are refused. |
| 16 | The server's files | wording | An administrator may name a connector's certificates. |
| 17 | All known bugs | wording | One list. |
| 18 | Sending again | wording | It is safe only for a producer. |
| 19 | Slow cores | nothing | The manual keeps the limit, which a4d8d79's notes call mended. We did not measure it again. |
| 20 | Disk space | a fix | [Retractions wait for checkpoints](bugs/bug-new-a-disk-passes-three-times-its-live-size.md). |
