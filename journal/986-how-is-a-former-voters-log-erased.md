# How is a former voter's log erased?

## The problem

[Sealing](852-how-are-secrets-sealed.md) has each voter replace its log by a snapshot. A node that had lost its seat kept its old log, with the secrets in the clear.

## Options

| Option | Why not |
| --- | --- |
| Delete the log | The model finds a lost entry (`Flaw::LeaversForget`). |
| Seal it in place | One position would have two commands. |
| Seat the node as a learner for a moment | Two changes of seats for each, and the leader would have to know who has a log. |
| **The node asks the leader for its snapshot** | Chosen. |

## Why it is safe

We expected to need a new step in the model. It has one already: `Stray`, an append that arrives long after it was sent, at any node, seated or not, and through any entry.
It needs only that the node's ballot is no later than the entry's, and that the node lacks the entry. The node then has that ballot and that log.
`with_snapshot` demands the same, and more: a snapshot is confirmed, it must not contradict what the node knows to be confirmed, and the log must not end earlier than before.
If the log has the snapshot's last entry, it is only trimmed. The model draws strays together with changes of voters in its random walks, but not in its exhaustive searches.

The step runs in the loop that also starts Raft, so the two never overlap. The file is replaced whole before memory changes. It makes no node warm.

## What is left

- A node that is away keeps its log until it returns.
- A node that has voted in a later term than the snapshot's waits for the next snapshot.
- A node that is drained stops, and its folder keeps the log.

## An independent check, by a model

One hole was real. A voter that crashed or was unseated in the 100 ms between trimming and writing its file again said that it had trimmed, and kept the old entries.
A node without a seat now writes its file once, after it has started or sat. That costs it two syncs, and changes nothing in the log's contents.

Six clusters of four real nodes had a former voter, a dropped secret and a dropped table. All nodes were killed up to 0.3 s after they were ready with credentials, and the former voter again about when it first asks for a snapshot.
Then two disks went back to before the unseating, or were lost and given up with `init --accept-loss`. Each cluster waited for its one good voter. No acknowledged row was lost, nothing that was dropped came back, and no file kept a secret in the clear.
