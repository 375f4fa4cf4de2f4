# How does a view follow the clock?

## The problem

`now()` changes at every tick, and a parcel must become late with no new input. People put it in more places than a
plain `WHERE`: under `OR`, in `CASE` and `FILTER`, inside `date_trunc`, and less a month. The options were compared by
argument.

## The options

1. **Join with a table of one row that holds the time.** Any expression works, and every row is tested at every tick.
2. **Solve each comparison for the tick at which it changes**, once, when the row arrives, and keep the row in a schedule
   under that tick. Time then costs nothing until a row is due, but only a clock that can be solved for is accepted.

## The choice

The second. At first it took only conjuncts of a filter, and an `OR` with one timed side. Since 1230b6a any other
comparison becomes a column: every row with the value that the comparison has outside its window, less the rows that are
due, plus those rows with the opposite value. That covers every place with one mechanism, and the special case for `OR`
is gone. It costs a schedule for each comparison. `now() - sent` as an output is refused, since its effect really is
every row at every tick.

## The surprise

`now() - INTERVAL '1 month'` does not only grow. At 23:00 on 30 March it is 28 February, 23:00, and two hours later it is
28 February, 01:00. A row from noon of that day leaves such a window, comes back, and leaves again, four times in all.
The first version therefore refused months. They are now solved exactly, as a first tick and up to three gaps
(`maintain/clock.rs`), whose schedules hold only rows from the last day of a month. The test steps through the ends of three
months, and compares each view with its own query, in which `now()` is a plain value.
