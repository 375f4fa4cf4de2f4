# How does a producer's batch take effect exactly once?

## The problem

A producer that gets no answer sends its batch again, perhaps to another node, while the first attempt may still be
queued or in an open tick. Once two copies of a batch have been sorted and consolidated they are one batch with doubled
counts, so a duplicate has to be caught at admission. Two nodes admit at once, and neither sees the other's queue.

This is a question of correctness, so the options were compared by argument. Only the chosen one was built.

## Options

1. **Route each producer to a fixed node**, by a hash of its name. That node sees every attempt. But most batches
   then cross the network once more, as Arrow rows, before they are sorted: about 50 bytes an update on the hot path.
2. **Keep producers' numbers in the Raft state**, and check them when a tick's record is applied. A tick with one
   duplicate would have to be discarded whole, and 400 producers with 1,024 remembered batches each would put 10 MB
   into a state that is otherwise small.
3. **A claim in the Raft state** that binds a producer to a node, with the numbers in a system table. Sound, but
   claims must be expired, and with two ticks open the old holder can still seal after the claim's tick.
4. **A claim as an order in a tick's opening.** Every member sees it before it seals that tick, so the old holder
   stops exactly there. When that tick commits, the system table is final, and the new holder reads it.

## The choice

The fourth. A claim needs no lasting state at all: a tick commits only if every member voted, so every member saw the
order. A node that has missed a committed tick may have missed a claim, and ends all its streams.

A stream costs one tick and one lookup to open, and after that nothing but one hash a batch and two rows in the system
table, which commit in the batch's own tick and live on the same copies as any table.

## What we guessed wrong

The first plan ended every stream at a new generation. But generations also change for planned moves, and the record
that starts one says exactly which ticks committed. So a node keeps its unanswered batches, acknowledges those whose
tick committed, and seals the rest again. Producers on surviving nodes see a failure only as a pause.
