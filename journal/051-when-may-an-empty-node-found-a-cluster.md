# When may a node with an empty folder found a cluster?

## The problem

One command line both creates a node and restarts it, whatever is in its folder. "Found once `--expect` nodes are here"
makes a second cluster when a cluster has outgrown `--expect` and its seeds are replaced. Binding nodes to a cluster too
early does the opposite harm: if the founder is destroyed half-way, the rest wait for ever for a log that never existed.

## The choice

- Only the first seed in sorted order founds. Electing a founder would survive that seed's absence, but needs agreement
  among nodes that have no disk to remember it by, and the seed is expected anyway.
- It needs `--expect` nodes, the seeds among them, to have said in the last 5 s that their folders are empty.
- It first listens for a second, and any sign of a cluster stops it. A leader greets the seeds every 150 ms, and so do
  members that know no leader, in turn.
- A node is bound to a cluster only by a *charter*, which exists once an entry is confirmed, or by holding entries. A
  founding that got no further is simply done again.

## The cost

A new cluster takes a second longer. If all the seeds come back empty, `--expect` is met, and every node that holds data
is down or cut off, nothing can tell that from a first start. Those nodes refuse the new cluster when they return, and
keep their data.

Time until every node knows its leader, with all nodes in one process on a shared 32-core machine, three runs each
(`cargo run --release -p consensus --example timings`, commit 3fef49a):

| Nodes | Least | Median | Most |
| --- | --- | --- | --- |
| 3 | 1.59 s | 1.60 s | 1.62 s |
| 1,000 | 1.87 s | 2.32 s | 5.48 s |
