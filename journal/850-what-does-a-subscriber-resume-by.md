# What does a subscriber resume by?

## The problem

`SUBSCRIBE v AFTER 1799050000123` was served by any cluster that had ticked in that millisecond. The subscriber then added one cluster's changes to
another's rows. The test writes to two clusters until they share a tick, and showed it on every run.

We had called this unfixable, with a proof: a cluster that answers within N ms has one of every N milliseconds, so of any N + 1 busy clusters two share a time,
and neither can tell whose client asks. The proof is right, and its premise was the mistake: that a bare time must be served. The workaround, to give an `origin`,
was also partly false. SQL had no way to give one, and the Python client kept it to itself, so a program that restarted had only the time.

## The options

None was timed, since none is on a critical path.

| Option | Why not |
| --- | --- |
| Clusters take different residues of the millisecond | We built this for a cluster and its restored copy, with even and odd times. It mends one pair, and halves the most ticks in a second. |
| More digits in `_time` | `current_tick()` is milliseconds, and views compare it with their rows. |
| A `_token` column in every subscription | It breaks each program that unpacks `time, complete, diff, *row`, even those that never resume. |
| A function that makes a token of a time | Called after the move, on the wrong cluster, it is the same bug with a longer spelling. |
| A notice with the token's first part | Drivers would have to parse a message. |
| **A token, in a column that is asked for, and an option for bare times** | Chosen. |

## The choice

A token is `cluster-names-time`: the former origin, and the time. So it also fixes what `*` and renamed relations mean, which SQL subscribers could not do before.
Flight gives one with each complete time, and with each query, for those who read first and then follow. One function refuses a bare time for all ports, and its hint has the clause to write.

- **Cost:** a program that resumes by a time needs `trust_time`, or better tokens. Flight's label of a complete time is about 70 bytes longer. Flight's `origin` beside a time is the same token in two parts, and stays.
- **A restored copy, and one from a dump,** is founded anew, so it has another id.
- **`AS OF`** still takes a bare time. Its answer is whole, and is right for the cluster that gave it, so nothing is mixed.
- **Even and odd times stay.** They still guard a client that vouches wrongly, and a restored sink, whose destination holds a bare time.
- **Not covered:** a copy of all the nodes' folders, started under the same addresses on another network, has the same id.

## An independent check, by a model

One token resumed rightly from psql, psycopg, asyncpg (as a parameter), JDBC (likewise) and the Python client. It did so too after its table was renamed and another took the name, and after all nodes were killed. The Rust client's tests pass, with a node killed under its subscribers.
Three restored copies refused it. It was refused with a character lost at either end, with one added, with its time off by one, and with the names of a later time.
With 0 for the time of its names it was served, with the right rows. A token has no checksum, so one whose time is changed to another of the cluster's ticks is believed.

The audit's subscribers are as strict as before: `subscribers_can_resume` judges a wrong "another cluster" as it does a wrong "too old". They don't draw bare times, which only `reuse.py` and ordinary tests send.
