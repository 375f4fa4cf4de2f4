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
