# What did the build wait for?

A clean release build of c356bd0 took 684 s on 32 cores, and the aim was half. [Entry 290](290-why-was-the-build-slow.md) did not get there, and the code has nearly doubled since.

Cores are not what it lacks. Cargo starts a crate when those below it have their *metadata*, and one thread makes that. So the build is a chain of front ends, and then the last crate's code generation.
We read the chain from the times of cargo's files, and later from each compiler's CPU time.

## DataFusion's chain

| Crate | Before: started at, s | Until its metadata, s | After: CPU until its metadata, s |
| --- | --- | --- | --- |
| `sqlparser` | 21 | 67 | off the chain |
| `parquet` | 112 | 13 | off the chain |
| `datafusion-physical-plan` | 172 | 34 | 21 |
| `datafusion-catalog` | 220 | 43 | 14 |
| `datafusion-catalog-listing` | 263 | 20 | 6 |
| `datafusion` | 283 | 70 | 23 |

Both builds shared their machine, and the first was timed by the clock, so the table overstates the gain.

With its feature `sql`, DataFusion's `Expr` holds some of the parser's types, and so all of its syntax tree. We take it that each `#[async_trait]` method then proves anew that all of this is `Send`, as entry 290 found in `gateway`.
We bind SQL ourselves, and need only the parser. But `datafusion-pg-catalog` turned on that feature and all the default ones, and we used it only for its copies of PostgreSQL's fixed tables.

Those now come from a script of 35 lines, as 630 kB of text. They are PostgreSQL 15's, which is the version that clients are told; the library had some columns of later ones.
The script knows each column's type, so four lists of column names went. So did DataFusion's SQL planner, its functions of arrays, its Parquet source and three compression libraries.

## Our own chain

| Crate | CPU until its metadata, s | CPU in all, s |
| --- | --- | --- |
| `sql` | 30 | 369 |
| `node` | 27 | 245 |
| `session` | 10 | 103 |
| `connectors` | 9 | 90 |
| `gateway` | 24 | 343 |
| `deltrie` | | **556** |

The command line cost more than any other crate. An `async fn` is compiled where it is polled, with all that it awaits and spawns, so that crate held the node, the coordinator, Raft and the connectors.
And as a program, it started only when every library was finished. Three futures are now boxed in their own crates, and the commands are a library under a program of three lines.

## Measured

Clean builds ran in turn on 32 cores with nothing else, though the host was busy at first. There was no time for a third of c356bd0, nor to time each change alone.

| | c356bd0, s | 5ca49f1a, s | Ratio | CPU-minutes |
| --- | --- | --- | --- | --- |
| First | 660 | 337 | 0.51 | 108 and 97 |
| Second | 490 | 248 | 0.51 | 95 and 81 |
| Third | | 224 | | 74 |

The medians' ratio is 0.43, but the host's drift flatters it. **By pairs the aim is missed, by 3 to 7 s.** In the first pair `sql` began at 170 s, and not at 334. The program was finished 2 s after the last library,
and not 71. `gateway` now takes longest, 74 s, and waits 14 s for `connectors`, of which it calls two functions. That is the next thing to take off the chain.

`./test quick` had grown to about 4,400 s of tests for 12 processes, as slow files were added and none was left out. It now leaves out 21 more files and the simulation, and runs 1,349 of the Python tests in 194 s.
In that run the test of frozen results failed, as it should: the edit that had been timed just before changed an error's text.

## What we guessed wrong, and left

- We expected our own front ends to be slow for the same proofs, and planned `unsafe impl Send` for the catalog. After the first change, checking all six crates took 39 s of CPU, so it was not worth any `unsafe`.
- Entry 290 expected the umbrella crate to go. It has the physical planner, which we would have had to write again, for about 30 s.
- There are still two TLS providers, since `pgwire-replication` asks for rustls's default. The unused one is no longer optimised. We did not measure that alone.
- No setting of optimisation changed for code that runs.
