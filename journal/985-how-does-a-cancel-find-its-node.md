# How does a request to cancel find its node?

## The problem

PostgreSQL's protocol sends a cancel on a new connection, with only a pid and a secret of 32 bits. A load balancer gives that connection to any node, which
knew only its own. With three nodes behind a relay that took turns, a client that left a `SUBSCRIBE` still waited 20 s later.

## Options

Nobody signs in to cancel, so what one request costs the cluster matters. The figures are computed, for 128 nodes.

| Option | Messages a request | Why not |
| --- | --- | --- |
| `sessionAffinity` in the manifest | 0 | It mends one balancer, and puts a whole pool of connections on one node. |
| Tell every node | 127 | A stranger's 16 bytes become 127 messages. |
| The node in the secret's bits | 1 | Every user can list pids, so the secret is all that guards a statement. |
| A hash of the node in the pid's top 11 bits | About 1 | About four pairs of nodes share a hash. Two with 4,096 connections each would share 16 pids, and `pg_cancel_backend` takes only a pid. |
| **A node draws only pids whose hash with its name is 0 modulo 256** | 1.5, or 0.5 for a guess | Chosen. Each node's pids are scattered over all 31 bits, so two nodes collide as seldom as before. A connection costs 256 short hashes. |

The node waits for the answer before it closes the client's connection. libpq takes that close to mean that the request has been dealt with, and a later arrival could cancel the next statement.

The port had a table of its own for cancels, beside that of `pg_stat_activity`. It is gone.
