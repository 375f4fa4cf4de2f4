# How are copies and voters spread over zones?

## The problem

The manual said to give a zone's name as `--machine`. Three zones then had three voters however large they were, which is the weakest quorum, and the exchange took a zone's nodes for neighbours on one host.

## Where the zone is kept

Ledgers are stored without field names, so a new field in a member would make old ones unreadable.

| Option | |
| --- | --- |
| A machine's name is `zone/host` | No. While the flag is added node by node, two nodes of one host would count as two machines, and could have both copies of a write. |
| A map beside the topology | No. It needs new forms of two commands and of the ledger. |
| **A field in memory, stored after the machine's name and a NUL** | Chosen. No flag can hold a NUL, and old bytes read as before. |

The voters' seats don't store it at all. The coordinator lists the zones in each term.

## Copies

A machine with no zone is a zone by itself, so there is one rule with and without the flag. A shard has at most *k* copies in a zone.

Our first thought was "as many zones as exist". Then the first node that returns to a lost zone gets a copy of every shard, and so does the first that is given the flag.
So *k* is the least that asks no zone for over twice its nodes' share. With 1.5 times, five machines in three zones would not have had a copy in each.

| Machines in each zone, with three copies | Fewest zones of a shard | The fullest disk, over the mean |
| --- | --- | --- |
| 21, 21, 21 | 3 | 1.00 |
| 4, 3, 3 | 3 | 1.11 to 1.13 |
| 2, 2, 1 | 3 | 1.67 |
| 5, 5 | 2 | 1.00 to 1.04 |
| 10, 10, 1 | 2 | 1.00 to 1.04 |
| 9, 1 | 1, which is reported | 1.00 |

The higher figures are of clusters that got their zones later. A repair never drops a whole copy for its zone: only a move does, once the new one is filled.

Each zone's machines are spaced evenly round the ring of neighbours. An order by name or by hash would be steadier, but would load the backers unevenly. We feared that a join would shift one zone against the
others and move a tenth of all copies. It moved 5.4%, 3.9% and 1.0% among 9, 32 and 128 nodes. Without zones it is 0.5% among 128.

## Voters

Seats are taken from the zones in turn, which gives 3, 2 and 2. That is not enough where zones are unequal: of 2, 1 and 1, the first has half. So with three zones up, seats are given up until no zone has half.
The cost is that four such machines have the quorum of three. A cold start still needs all but one voter, and so waits for a lost zone.

## What the simulation found

With 24 nodes in a deep tree, a lost zone took two generations, 1.2 s apart. Only a silent relay's children were probed, so a dead node below two dead relays went unnoticed. A suspect that does not answer now makes its own children suspects.

A planted mistake, plans that ignore late ticks, was no longer found in 5,000 seeds once the zones had changed what seeds draw. The check saw only ticks that were 1.5 s apart. It now also sees one that was open for 0.6 s, and finds the mistake within about a hundred.

## Not shown

Every tick crosses the zones' links. That cost has not been measured, and the manifest has not been run on Kubernetes.
