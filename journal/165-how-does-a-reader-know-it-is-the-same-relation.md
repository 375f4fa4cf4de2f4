# How does a reader know that it is the same relation?

## The problem

A reader's position is only a name and a time. At f0d07c3, after `DROP` and `CREATE` under one name, `AS OF` an earlier time
gave other rows than before, and a subscriber resumed onto the new relation with the old one's contents in hand. The
arrangements can't notice: a new table is empty at every past time, a view has the history of its inputs, and a plain view
has no arrangement at all. A subscription through a plain view even went on after the view was dropped.

## Options

These were settled by argument.

| | Why not |
| --- | --- |
| Clients send the relation's id | The interface has only a time. |
| Start each new arrangement's `since` at its creation | Plain views have none, equal views share one, and a restart rebuilds with `retain`. |
| Keep old catalogs, and answer from the one of that time | The dropped relation's rows are gone, so it ends in an error too. |
| Record the last committed time when the change is proposed | Ticks commit between that and the change. A replaced view would read two ways at those. |
| **Record the tick that commits the change** | Chosen. |

The proposer can't know that tick. So the coordinator stamps the catalog with it, each node gives it to the relations that
have no time yet, and the next change saves it. Only the relations that a statement names are checked: what they are made
from is older, and can't be dropped before them.

The cost is that a time before a relation's creation fails even if the name was never used before. Telling those apart needs
a record of every dropped name.

## Indexes

An index is not named by a query, so it must never show. It did in two ways: dropping one ended its subscribers with "the
table has been dropped", and a new one, which has no history, kept them from resuming. The same went for `AS OF` and for a
transaction. Choosing only indexes that are old enough would not do, since a failure restarts a build and moves its `since`.
Now a read asks the index first, and the relation itself if the index is gone or its history is too short. A subscriber holds
only the relation's history, and also goes to the relation when the index takes over a second, as it does while being built.
