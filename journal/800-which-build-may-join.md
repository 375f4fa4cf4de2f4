# Which build may join a cluster?

## The problem

Any build with the same protocol, libraries and cluster version could join. Only frozen samples checked that it computed alike, so a copy of the program that spelled
Wednesday otherwise was let in, and gave other answers ([the bug](bugs/bug-new-a-build-is-trusted-beyond-its-samples.md)). It also took over saved views, whose rows its
retractions would not have cancelled. We had called that impossible to mend, because agreement can't be decided. It can be demanded, though.

## What names a build

| Option | Why not, or why |
| --- | --- |
| Its results on samples | It is the guess that failed. |
| A digest of the executable | The wheel is stripped and the image is not, and each processor has its own. One release would be many builds. |
| The commit | A source archive has none, and a changed working tree has its parent's. |
| **A digest of the source** | `Cargo.toml`, `Cargo.lock`, and each crate's manifest, build script and `src`. Only the top crate's build script reads them, and that crate is compiled after any change anyway. |

The compiler is left out, so that `pip install` on machines with different toolchains gives one build. Its Unicode tables are compared separately. A program whose bytes
are changed after the build keeps its name: this guards against mistakes, and the certificates against strangers.

## Who names it

| Option | Why not, or why |
| --- | --- |
| A command that writes the next build into the catalog | The handshake comes before the catalog. Nodes that all restart in the middle of an upgrade need a quorum to read what lets them form one, so each would also have to store it. |
| `--upgrade-from OLD` on the new node | It lets in any build that has the flag, such as an image whose tag moves during the rollout. |
| **`--upgrade OLD,NEW`** on either end of a link | It has no state, and a stale one allows nothing new. On Kubernetes it changes with the image, and goes with it in a rollback. |

The order of the two does not matter, since a node that is refused can't tell which is newer, and must still say exactly what to type.

## What follows from the name

- **Saved views** bear their build. A node uses those of its own, of its flag's other build, and of a peer that has named it. The last is for old nodes, which have no flag.
- **A new snapshot builds only on the views of its own build.** Otherwise an increment would rest on a base that is no longer trusted once the flag has gone.
  So each shard's views are written whole once after an upgrade.
- **Subscribers** may not resume across an unnamed change. The ledger had one number for how nodes evaluate. Keeping the old number through a named upgrade was our first thought,
  and is wrong: the next restart without the flag would look like a change. The number holds 32 bits of the node's own build and 32 of its partner, so nothing stored changed its form.
  An unnamed change passes for a named one about three times in 2^32 upgrades.

## The cost

A stop of all nodes without the flag computes every view again, and subscribers and sinks of views start over or stop, even for a release that only mends a crash. The flag avoids that.
No speed was measured. The options that lost were reasoned about, and not built.
