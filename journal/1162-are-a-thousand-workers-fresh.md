# Are a thousand workers fresh?

**The question that needs many machines:** are 1,000 workers fresh at 6 million updates a second, and how soon after a lost machine? Are the answers right when each is a node of its own?
One machine has run 256 nodes only with its clocks slowed, and has no links to lose.

## The runs

125 virtual machines of eight cores, whose hosts took 9% of their time, and ten of four cores for the load. The build had the changes of 1130, 1160 and 1161 and the first four of 1140, and each shape had one run. There were three copies, 400 producers and 1,000 subscribers.

    deltrie bench larchmont --at HOST:7400 --load-machines 10 --load-machine $I --record load-$I.json --check-every-s 0 \
        --rate 6M --producers 400 --subscribers 1000 --parcels-per-worker 3M --phases steady:180

The second run had `--parcels-per-worker 300k` and 120 s, to keep its check short. One machine was already gone, so eight of the others ran nine nodes. **Every answer was right in both,** every subscriber's included.

| | 125 nodes of eight workers | 1,000 nodes of one |
| --- | --- | --- |
| Parcels; their load, s | 3 billion; 63 | 300 million; 11 |
| Median freshness, s | 0.51 | 0.83 |
| p99 of the calm minutes, s | 0.88, 0.84 | **2.01** |
| Generations before the loss | 1 | 1 |
| A machine is destroyed: ticks stand still for, s | 2.2 | 6.2 |
| Worst freshness from that, s | **3.2** | **10.7** |
| Within 2 s again after, s | 3 | **17** |
| Short of copies for, s | 8 | 5 |
| p99 of that minute, s | **3.1** | **6.8** |

- **A thousand workers are fresh in the intended shape,** and were so again 3 s after a loss. Ten seconds after it one tick waited 2.6 s for one link, for no known reason, which made the worst 3.6 s.
- The cores were 83% idle, and an update cost 7.1 µs, of which the workers had 2.7. The slowest tick of a second took 440 ms, and links were 64% of the critical path.
- As 1,000 nodes, the eviction came after 4.4 s. The wait for a silent node grows by 2 ms for each member, so it is 3 s at least. 25 s after the loss views passed 3 s once more.
- Subscribers no longer fall behind for good, as they did in [650](650-what-do-planned-changes-cost-at-full-size.md#a-thousand-nodes). One client was told once, while snapshots were being read, that its time was no longer readable.

The two runs took about 330 core-hours.
