# Why did a warm move hold the views back?

## The problem

In [1160's first run](1160-what-does-shedding-cost-under-overload.md#the-first-run), a planned switch of 16 shards at 6 million updates a second went like this:

| | s |
| --- | --- |
| Open ticks that were discarded | 0.8 |
| Heirs open their shards, which they had read ahead | 0.02 to 0.06 |
| Ticks wait for the views, and then give up | 0.65 |
| The views have caught up, counted from the start of their rebuilding | 1.1 |

The heirs' tails ended 0.4 and 1.2 s before the generation's start. That is little to compute. But it takes a pass for each such time and each view in a chain, every pass is an exchange among all workers, and then the ticks since must be caught up too.
Five of the first six switches had such a rebuilding, of 1.1 to 2.7 s. In the other, ticks happened to be so slow that the tails were whole, and no view fell behind.

## The choice

The last owner is still there, and has the views as of the start. It takes a picture of its workers as it enters, and the heir asks for the rest of each tail (`node::replicas::handover`). That is an ordinary extension, which is checked as any other.
The heir waits for 500 ms at most, and then computes what is missing as before.

| Not built | Why |
| --- | --- |
| Letting the open ticks commit first | By calculation it gains about 0.25 s at this rate, as input waits for them in place of being done again. It needs a new phase in the coordinator. |
| A closing tick that carries the tails | It needs that phase too, and a round of acknowledgements. |
| Tails with every tick | A tick's own changes are known only after its batches have left, so they would still lack one. |

## Measured by itself

Three small nodes took a batch in every tick while others joined. Without it, the heirs' views were 448 to 631 ms behind in four switches of four, and with it 0.
It does nothing for a machine that is lost or shed, and a last owner that dies or pauses during the switch adds those 500 ms.
