# What goes into the wheel?

## The problem

To try Deltrie one had to compile it. To write to it safely from Python one had to copy an example that waits for each batch, and to write a subscriber that
resumes by oneself. The Dockerfile had never been built.

## The client

| Option | |
| --- | --- |
| Bind the Rust client, with PyO3 | Not built. Its logic would exist once. But the wheel would then need both a program and an extension, and Arrow would cross a second boundary. |
| Plain Python on `pyarrow.flight` | Chosen. It is about 400 lines, and anyone can read it as the pattern for another language. |

The price is that the rules for resending are written twice. The Python client leaves a silent node by its own pings, after a second, and does not ask for evictions.

A producer has one thread that writes and one that reads answers, since pyarrow's calls block. A batch with other columns than the last ends the stream and opens another, so a caller
can mix data frames and dicts, with or without `_diff`. Two traps: `RecordBatch.from_pylist` takes its columns from the first row alone, and drops the others' in silence; and a data frame that has
been filtered brings its index along as a column.

## Testing the wheel

maturin builds one crate, so cargo chooses other features than the workspace's, and builds DataFusion again. The tests therefore build it unoptimised, beside the main build. That took 15 CPU-minutes.
It is built from a git URL, and installed in a new environment, which covers both ways of installing with one build. A release wheel is not built by any test.

## The image

An image that compiles needs two base images, and a test would need a registry. One made from nothing, with the binary and the libraries that `ldd` names, needs neither, and Buildah builds and runs
it without a daemon. It has no shell, and gets its C library's fixes only by being built again.
