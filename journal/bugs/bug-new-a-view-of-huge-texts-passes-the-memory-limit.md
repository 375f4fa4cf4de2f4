# A view that made huge texts passed the memory limit

**Showed as:** A view that made texts of 90 MB on eight workers took a node of 512 MiB to 1,050. Runs of `tests/hostile --views`
reached 640 MiB.

**Cause:** What one step of a view may make is fixed, so that a row fails on every node or on none. It was not reserved, and every
worker could take that much at once. Each thread also kept up to 16 MiB of buffers that a huge row had stretched.

**Fix:** The allocator asks the node before it gives a view's step more (`dataflow::memory`). A refusal ends the step and empties
the view, and never becomes a row's error. Steps of tables, merges and checkpoints can't be ended, so they take turns at huge blocks
(`node::memory::turns`). A thread keeps at most 4 MiB of buffers for text.

**Test:** `tests/views/test_costly_views.py`, `test_a_view_that_makes_huge_texts_stays_within_the_memory_limit`;
`tests/memory/test_huge_rows.py`, `test_huge_rows_on_many_workers_stay_within_the_memory_limit_and_leave_no_buffers_behind`;
`crates/dataflow/tests/work.rs`, `a_view_that_is_refused_memory_at_any_point_fails_alone_and_is_right_once_it_is_built_again`;
`crates/node/src/memory/turns.rs`, `steps_hold_huge_blocks_together_only_while_there_is_room`.

Half an hour of `tests/hostile --views`, seed 401, then made 15,394 attacks on a development build. No node died, and the highest peak was
455 MiB. **The run still failed:** one acknowledgement took 2.1 s, while the machine had a load of 231 on 32 cores. Seed 702,
at de2a3a8 and a load of about 60, passed: 21,172 attacks, a highest peak of 482 MiB, and no acknowledgement over 1.51 s. A trial build also ended 2,733 steps of 14 views and two indexes at random allocations, beside a load. Of 4,085 reads
that were answered, none differed from its query.

**Cost:** What steps hold counts twice, so a view of huge values can be emptied though it would just have fitted. So can any view that
needs over a 128th of the limit for a step while its node is past 90%, or over 256 KiB past 94%, though [ordinary steps are now mostly spared](bug-new-a-full-node-refused-an-ordinary-step-of-a-view.md).
A tick waits for the turns, which are taken only when memory is short. A step that has waited for 2 s goes on without its turn.
