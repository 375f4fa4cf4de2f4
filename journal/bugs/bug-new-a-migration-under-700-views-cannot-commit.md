# A migration under 700 views can't commit

**Found by:** a model that tried the suspects from a reading of the core.

**Showed as:** A table of 2,000 rows had 700 small views, on an idle cluster. A transaction that added a column, filled it and made it `NOT NULL` lost its lock after 20 s, and was told to run again. On busy cores 300 views were enough.

**Cause:** Not traced. Each `ALTER` takes time with about the square of the views: 0.6 s for 150, 4 s for 300, and 32 s for 1,000.

**Fix:** None yet.

**Test:** None. It took 152 s on a busy machine, where creating so many views can itself be refused.
