# When does a new node plan the catalog?

## The problem

A node learned the catalog from the generation that let it in, and planned it while all the others waited. With 549 views of
sixty joins each, one node's restart had an insert refused after 13 s.

## Options

| | |
| --- | --- |
| Plan in the background after entering | Every worker takes part in every view's round, so each view would trail until then. |
| Plan the node's own copy of the ledger | Only voters have one. |
| Let a node in once it has the current version | Under a stream of edits it never has. |
| **Send the catalog first, and let the node in once it has planned one that is current or under 2 s old** | Chosen. |

The coordinator answers a stranger's status with the catalog. The node plans what it lacks, has its workers compile it, and
says so. A worker that discards its rows now keeps its compiled programs.

Leaving a node out moves its shards, so there are three exceptions. A member that has restarted is given half a second. A cold
start waits for all. So does a cluster that needs some node that is still planning.

## Measured

With 567 such views, on three nodes of a debug build and a busy machine, in one run: the returning node planned for 20.7 s, and
the slowest insert meanwhile took 0.1 s. A cold start still waits for the planning, 14.6 s there, which is on one thread.
