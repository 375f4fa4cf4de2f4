# What may a returning worker keep?

## The problem

At f0d07c3 a generation began by merging the hot-key records that the workers remembered. Two faults came of that.

- A node that had missed a generation came back with its old record of a key, while the others had sampled a new one. The
  union had two spells at once, so an index gave each of the key's rows twice, and a `DELETE` through it damaged the table.
- A survivor remembered a table's spell that the table's saved record had forgotten. It alone ran the stage that copies a
  join's guests, and the rebuild waited for ever.

The workers' simulation had found neither. In it no worker ever missed a generation and kept its state.

## The options

Only the last was built.

| | |
| --- | --- |
| Clear a node that missed any generation | Mends one trigger. A rebuild that ends on some workers only leaves two builds too, and so will saved state. |
| Keep a view's record in a spine, as a table's is | It lies at one place. Losing that shard would lose the whole view. |
| Number each build | A view's guests depend on its inputs' builds too, and histories fork, so numbers must be unique and chained. Two builds with no hot keys would be taken to differ. |
| **Let each shard carry its layout, and compare** | |

A view's rows follow from the committed tables. Its *layout* is all else that decides what its spines hold: its frontier,
its spells, and the spells of the inputs whose guests it keeps. The first note of a generation has the set of layouts of
each view. If there is just one, it fits the inputs, and they still have the history, the view is kept. If not, it is built
from nothing, with all that reads it. A table's spells come from its saved record alone. What another worker hands over
stays out of the spines until its layout is agreed.

Two siblings went with it. A background round's stages no longer depend on hot keys at all. And arrangements of one stage
were ordered by age, which differs between workers; that would have mattered once rounds were numbered in that order.

## The evidence

The simulation now sets workers aside and brings them back, fails most generations before their first commit, and empties
the tables for long enough for every key to cool and be forgotten.

    FIRST_SEED=38 SEEDS=1 cargo test -p dataflow --test recomputation hot_keys_stay_right_when_workers_return

On the engine of f0d07c3, 47 of the seeds 0 to 199 failed. 25 gave wrong answers (38: "an index repeats a row"; also 9, 15,
23 and 27), and 22 a rebuild that was stuck (5, 8, 14, 31 and 33 among them).

Our first version found the wrong answers and never the deadlock. We guessed that keys had no time to cool, and lengthened
the runs, which did not help. The next failure was ending each deadlock before anything looked for it. Now four generations in
ten run until nothing moves.

## The cost

A view on which workers differ is rebuilt whole, though most of them may have agreed.
