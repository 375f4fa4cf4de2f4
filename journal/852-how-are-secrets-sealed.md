# How are connectors' secrets sealed?

## The problem

`CREATE SECRET`, and any connection string or password that was given as an option, went into the catalog as text. A search of the nodes' folders for a
sink's password found it on every voter. Backups already sealed both, and dumps and logs have neither.

## Which key

| Option | Why not |
| --- | --- |
| A new file in the credentials | Every cluster would need a step before its upgrade, and another file in its Kubernetes secret. |
| From `node.key` | The manual tells users to replace that. |
| **From `password.scram`** | Chosen. Each node has it, new certificates leave it alone, and backups use the same key, so a sealed text goes into one as it is. |

Wholly new credentials have another key. `former.scram` only opens, and the loop that seals what is in the clear moves those texts too.

## Where

Sealing whole entries on their way to the log would have left the connectors untouched. But a node with a wrong key could then not read a source's entry, and would
take its tables for ordinary ones. So single values are sealed, by the catalog as they are put in, and opened only for a task. A wrong key fails that task, with a hint.

## Erasing the clear copies

Sealing an entry leaves three copies, and we first thought only of the first:

1. The log's earlier commands. Raft trims them after some thousands, and they leave the file only with the snapshot after that.
2. The last snapshot.
3. The topology, which has the catalog as it was when the generation began. It is in every new snapshot, for as long as no node fails.

So a change that replaces an exposed value also writes one marker entry. The coordinator begins a generation when the topology's marker is not the catalog's. When the
topology's marker changes, each voter takes a snapshot, trims through that command, and writes its file again. A voter that starts from a snapshot with a marker does the last two again, in case it crashed in between.

**Cost:** one change of generation, once. **Not covered:** the freed blocks of a disk, and the log of a node that has lost its seat, which it must keep.
A secret that was dropped before the upgrade leaves with the ordinary trimming.

## An independent check, by a model

- **Kills.** Eight clusters of three nodes were made by the last release, with secrets and a user, and started on this one under a writer. Up to 0.25 s after the sealing or its generation was logged, we killed all nodes (four runs),
  two (two runs) or one (two runs). Three files still had the secrets each time. After a restart, and one more kill of all, every acknowledged row was there, a view agreed, the user signed in, and no file had a secret or a salted password.
  No kill is known to have fallen between the snapshot and the rewrite.
- **Keys.** PostgreSQL and Kafka sources and a Kafka sink were sealed while they ran. With no key and with a wrong one they waited and said what to do. With the key back, or with the values given again,
  the sources had each row once. A source that is dropped without its key leaves its slot, as one whose server is away does.
- **Backups.** Users' passwords and secrets came back under the same credentials, and under others with `former.scram`. Without it the restore named each one that it lacked. The manual told users to remove that file,
  and not that earlier backups need it, which we added.
- **Still open: the log of a node that has lost its seat.** To delete it would let old disks outvote it. To seal it in place would give one position two different commands, which the node replays if it is seated again.
  The sound way is for it to fetch and install the leader's confirmed snapshot, as a learner does. That is a new message in the protocol that acknowledged updates rest on, and needs the model's tests first, so it was not built then. [986](986-how-is-a-former-voters-log-erased.md) builds it.
