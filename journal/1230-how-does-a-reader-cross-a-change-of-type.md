# How does a reader cross a change of type?

What a reader gets from a version must not depend on the versions that it came through, since it may come back at any time and begin with that one.

## The problem

A stream kept the types that it began with, by a cast. Whatever began again took the latest types. Six cases that models found from outside came of that:

| Reader | On one stream | After a restart |
| --- | --- | --- |
| A sink, `int` to `bigint` | It failed at the first large value. | It could not cast that value either, and retried for ever. |
| A Kafka sink, `numeric(12, 2)` to `bigint` | It wrote the key `6.00`. | It deleted `6`, in another partition. |
| A Kafka sink, to more places | The cast was refused. | The same |
| An outbox | It had pieces of both types. | They could not be added up. |
| A subscriber of `cents / 100`, `int` to `numeric` | It divided integers. | It was told to retract 2.5. |

## The options for sinks

| Option | Why not, or why |
| --- | --- |
| Note the types at `CREATE SINK`, and always cast to them | Consistent, but the ids that needed a `bigint` never fit. |
| Note them, and raise the note at a widening | The note must commit with the destination's time, which is elsewhere. It also needs a table of which types print alike and hash alike. |
| Start over at any change | It rewrites a whole table for `int` to `bigint`, which a foreign key can forbid. A topic can't always do it. |
| **Each version in its own types** | What was written at a time follows from that time alone. Nothing is noted. |

At the switch the sink gets all the old rows negated, and all the new ones. Those that the destination spells alike cancel there, on disk if need be (`sink::net`). In Kafka the partition is part of the spelling,
so a key that hashes otherwise is deleted where it was. It serves any change of type, so an `ALTER` of one of our own tables no longer ends a Kafka sink.

## The options for subscribers

A client has been promised a schema, so it can't be handled so.

| Option | Why not, or why |
| --- | --- |
| Bind a resumed query with the types of its token | That version is gone after some seconds. The catalog would have to log every column's former types. |
| End at every change | The commonest migration would restart every subscriber. |
| **Go on only if the text, bound anew, gives the same values or fails** | No token is ever given beyond a change that a resumption would notice. |

That holds among the integers, and among decimals of one scale, for a column that is shown, compared, or used in integer arithmetic. The list is of what is allowed: `to_hex(-n)` shows why.

## The cost

A subscriber now ends where it went on before, as from `int` to `numeric`. A change of type passes the whole relation twice through the sink's node, and through its outbox if it has one, even if nothing is written.
Before, both versions were read too, and cancelled in memory. Neither was timed. The options that lost were reasoned about, and not built.
