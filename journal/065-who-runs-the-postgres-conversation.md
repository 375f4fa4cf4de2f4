# Who runs the Postgres conversation: pgwire's handlers, or a loop of our own?

## The problem

The plan was to implement pgwire's handler traits and let it drive each connection. Reading pgwire 0.41.2 before
writing any code showed three things that the promises can't live with:

- Its decoders take lengths on trust. `Bind` calls `split_to` with a length from the client, and `get_u16` and the
  like panic when a message is short. They also read from the connection's whole buffer, so a short message eats the next.
- It decodes text with `from_utf8_lossy`. An `INSERT` with a bad byte would be saved with a different one, and no error.
- It does not flush a streamed answer, so a quiet subscription's rows would wait in its buffer.

This was settled by reading, not by measuring. Only the chosen option was built.

## Options

1. **The handlers, with a checking layer in front.** To check a frame is to decode it, so every message would be
   decoded twice, and the flushing would still need a handler overridden.
2. **Our own loop and decoder, with pgwire for the rest**: the server's messages, the table of types, and SCRAM.

## The choice

The second. Decoding is about 100 lines, each frame on its own, and a property test throws broken frames at it. Rows
are written straight into the connection's buffer, which is sent whenever the next batch is not yet there.

Owning the loop also lets a write's tag wait for its commit. In the extended protocol the commit belongs to `Sync`,
after the tag has gone. We look at the next message, and commit first if it is a `Sync`.

## The cost

The protocol's state machine is ours to get right: portals, skipping to `Sync` after an error, and `COPY` inside the
extended protocol. Five real drivers and a bare socket test it. We speak only version 3.0.

pgwire's SCRAM keeps the salted password, not the two keys derived from it. One who can read a node's disk can
therefore sign in, though they already have the data.
