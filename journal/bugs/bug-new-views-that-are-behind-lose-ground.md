# Views that are behind lose ground under a load that they had kept up with

**Found by:** a model that traced why views were minutes stale in two runs on 36 machines.

**Showed as:** One of two machines had little CPU to spare, and views were fresh. A restart set them back by 33 s. At the same rate they then lost a second each second, until writes were slowed to 3% of their rate. On 36 machines views came to be 255 s stale.

**Cause:** Catching up takes about twice the CPU of keeping up. `Background::schedule` in `dataflow/src/worker/background.rs` makes one round of the whole lag, cut by key hash and not by time, so the frontier stands still until it ends. `LaggingView::follow` in `node/src/write/backpressure.rs` takes a round for gaining until it has lasted as long as it covers, so the lag doubles before writes are slowed. This was read from the code.

**Fix:** None yet.

**Test:** None. It takes nodes that are pinned to cores, and busy loops beside one, for two minutes: run `deltrie bench larchmont --parcels-per-worker 6M --rate 140k --mix hot` on two nodes of one worker, leave one of them no spare CPU, hold checkpoints back for 30 s, and restart both.
