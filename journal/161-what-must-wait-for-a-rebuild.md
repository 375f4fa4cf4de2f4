# What must wait for a rebuild?

## The problem

At f0d07c3 no tick opened until every view was rebuilt, all in one round. A healthy cluster had a view of 12,000 rows at about
5 ms each. After a restart it took no write, to any table, for over a minute.

## The options

Only the last was built.

| | Why not |
| --- | --- |
| Give the rebuild an allowance, and build what overruns it as a new view | An ordinary large view overruns too, and would be computed whole where one shard was lost. |
| Run the one rebuild round beside the ticks | Its stages are barriers, so a slow view still holds up all the others. |
| **A background round for each view** | |

A view that has lost places keeps the rest, and its frontier. Its round computes the missing places up to that frontier, and
it then catches up like any view that trails. So a second failure, after ticks have gone on, costs only the places lost and
the round that was cut short. New and trailing views have their own rounds too, and no longer wait for each other.

Workers start a round when they have finished those of its inputs, with no tick in between. Four rounds compute at a time,
which bounds the sorters' memory, but all receive. Limiting the rounds that *start* could deadlock, since workers reach them
in different orders.

A node waits half a second for its views before it says that it is ready. A small rebuild therefore has the workers to itself
as before, and only a longer one shares them with ticks.

## The cost

A stage of a background round carries one view, so a rebuild exchanges more notes. Every join runs the stage for guests,
whether it has any or not. Planned moves no longer wait for a rebuild, and each one starts it over. We have not measured a
recovery at full size since.
