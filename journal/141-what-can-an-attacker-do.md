# What can an attacker do?

## The problem

Each port refused wrong passwords, and damaged bytes crashed nothing. But almost all damaged bytes stop at a password or
a checksum. So we read the ports as a stranger, as a user who may only read, and as a peer, and tried what we saw.

## Found and mended

| Who | Could, at fc06521 | Now |
| --- | --- | --- |
| A stranger | Lock everyone out with idle connections. 200 on each port, against a limit of 100, shut all three. | The oldest stranger makes way. All three let a user in. So does the peers' port. |
| A stranger | Have a password hashed on each of 512 threads, which the disk's work shares (by reading) | One at a time. A right password is remembered, so a Flight call takes 0.08 ms of CPU and not 1.27 ms. |
| A stranger | Fill HTTP/2's windows, 2 GiB a connection, while its password was checked (by reading) | 64 KiB are read until it has signed in. |
| A dropped user | Keep a connection, and take on the rights of a new user of that name (by reading) | A connection is tied to the password that opened it. |
| A user | Write just after `REVOKE` had returned on another node (a test caught it, once) | Rights are checked again after the node has caught up. |
| A reader | Keep 10,000 uncounted statements, and any number of 512 MiB messages (by reading) | They are counted, and take turns. |
| A reader | Take over 1.4 GB of a 1 GiB node with one line: `repeat`, `range`, 30 doubling `WITH`s, a pattern of 20,000 groups | Refused. |
| A reader | Hold a thread far past the time limit with 30 nested `nullif`, or 40 `CAST`s that lack their types | Refused. |
| A peer | Make a handler panic, by a poll of no members | Refused. |
| Any web site | With `/sql`, it could have reached a node on loopback through its visitor's browser | JSON only, and only under the node's own names. |

One defect was the other way round: while the cluster was down, Prometheus could not sign in to say so.

## Not mended

`replace(repeat('x', 50000), 'x', repeat('y', 40000))` still takes gigabytes, and so can a long constant beside
thousands of rows. DataFusion does not count an expression's values, and Rust can't fail one allocation without ending
the process. We closed such holes one at a time until it was plain that there is always another. The remedy is to
evaluate in pieces whose size follows the values' widths. Until then `docs/security.md` says to trust readers that far.

## Nonsense behind the handshakes

`tests/security/test_noise_signed_in.py` gets TLS, SCRAM, lengths and checksums right, and damages what they carry: SQL by the
word, Arrow by the byte, and peers' requests by the field. Its first minute found the panic above, and one in
`LIMIT 0`. Arrow's reader also asserts on some headers, which is caught, and refused.

    DELTRIE_NOISE_SECONDS=3600 taskset -c 0 ./test -n0 -s -k behind_the_handshakes

Three nodes of a development build, with assertions, 1 GiB each. In both runs no process ended, nothing panicked
outside Arrow's reader, and the cluster was whole at the end. The hour had one shared core for the nodes and the clients.
These are conversations, and in brackets those that got an answer after the handshake:

| Commit | Length | Postgres | Flight | HTTP | Peers | Peak memory |
| --- | --- | --- | --- | --- | --- | --- |
| 65c9635 | 1 hour | 70,988 (63,381) | 71,115 (57,331) | 70,955 (61,525) | 70,746 (46,611) | 202 MiB |
| 28e2b6a | 400 s | 10,443 (9,322) | 10,647 (8,456) | 10,590 (9,151) | 10,435 (6,888) | 183 MiB |

At least twice in the hour, random fields made a valid notice that the node was excluded. It believed its peer, and the
cluster went on in a new generation within half a second.

It does not pose as a member on the links that carry rows. `fuzz/` covers their chunks.
