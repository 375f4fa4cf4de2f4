//! What clients have sent and seen, and the promises about that.
//!
//! Order is checked as things happen. Rows are checked at the end, when the time of every batch is known: each answer
//! must equal what is computed here, from scratch, from the batches up to its time. That finds a batch that was lost,
//! applied twice or applied in part, as well as a wrong view.

use std::collections::{BTreeMap, BTreeSet};

use node::Time;

use crate::clients::stacked;
use crate::context::{chance, count, digest, draw};

/// Rows and their counts, none of which is zero.
pub type Rows = BTreeMap<Vec<i64>, i64>;

/// The one producer of `customers`, in which the order of updates matters. The others write `orders`.
const CUSTOMERS_PRODUCER: usize = 0;
pub const PRODUCERS: usize = 3;
pub const CUSTOMERS: i64 = 12;
const REGIONS: i64 = 4;

pub const TABLES: [&str; 3] = [
    "CREATE TABLE notes (id BIGINT NOT NULL)",
    "CREATE TABLE customers (id BIGINT PRIMARY KEY, region BIGINT NOT NULL)",
    "CREATE TABLE orders (id BIGINT NOT NULL, customer BIGINT NOT NULL, amount BIGINT NOT NULL)",
];
pub const VIEWS: [&str; 3] = [
    "CREATE MATERIALIZED VIEW totals AS SELECT region, count(*) AS orders, sum(amount)::BIGINT AS amount
     FROM orders JOIN customers ON customer = customers.id GROUP BY region",
    "CREATE MATERIALIZED VIEW largest AS SELECT customer, max(amount) AS amount FROM orders GROUP BY customer",
    // A small order refers one customer to another.
    "CREATE MATERIALIZED VIEW referred AS WITH RECURSIVE r AS (SELECT id, region FROM customers
     UNION SELECT amount % 12, region FROM r JOIN orders ON customer = r.id WHERE amount < 120) SELECT * FROM r",
];
/// A view that is created and dropped again and again.
pub const PASSING_VIEW: &str = "CREATE MATERIALIZED VIEW placed AS
    SELECT amount, region FROM orders JOIN customers ON customer = customers.id";
/// Some seeds also have a view of each of the first customers, which is enough for ticks to slice the changes. Each may be paused.
pub const SLICED: [&str; 9] = ["of_0", "of_1", "of_2", "of_3", "of_4", "of_5", "of_6", "of_7", "of_8"];
/// In the order of their definitions above.
pub const RELATIONS: [&str; 7] = ["notes", "customers", "orders", "totals", "largest", "referred", "placed"];

#[derive(Default)]
pub struct History {
    producers: [Vec<Batch>; PRODUCERS],
    /// Each producer's orders that it has not retracted.
    live_orders: [Vec<Vec<i64>>; PRODUCERS],
    orders_made: i64,
    /// By the id of the row that each puts into `notes`.
    inserts: Vec<Insert>,
    /// Those whose clients were told to read for the outcome, and have yet to.
    pub in_doubt: BTreeSet<i64>,
    answers: Vec<(Time, &'static str, Filter, Rows)>,
    /// The latest time that any client has been told is complete.
    pub latest: Time,
}

/// Which rows of a relation an answer has, by the position of a column.
#[derive(Clone, Copy, Debug)]
pub enum Filter {
    None,
    Values(usize, [i64; 2]),
    Even(usize),
}

/// What a client knows of a statement.
#[derive(Clone, Copy, Debug)]
pub enum Insert {
    Applied(Time),
    Refused,
    Unknown,
}

struct Batch {
    updates: Vec<(Vec<i64>, i64)>,
    /// When it took effect, once it has been acknowledged.
    time: Option<Time>,
}

pub fn table_of(producer: usize) -> &'static str {
    if producer == CUSTOMERS_PRODUCER { "customers" } else { "orders" }
}

pub fn add(rows: &mut Rows, row: Vec<i64>, diff: i64) {
    let count = rows.remove(&row).unwrap_or(0) + diff;
    rows.extend((count != 0).then_some((row, count)));
}

impl History {
    /// How many batches a producer has made.
    pub fn batches(&self, producer: usize) -> usize {
        self.producers[producer].len()
    }

    /// How many of them are acknowledged, before the first that is not.
    pub fn acknowledged(&self, producer: usize) -> usize {
        self.producers[producer].iter().take_while(|batch| batch.time.is_some()).count()
    }

    /// How many orders there are once every batch has been applied.
    pub fn live_orders(&self) -> usize {
        self.live_orders.iter().map(Vec::len).sum()
    }

    /// A producer's batch at `position`, which is made now if it is the next.
    pub fn batch(&mut self, producer: usize, position: usize) -> Vec<(Vec<i64>, i64)> {
        if position == self.batches(producer) {
            let length = if chance(0.1) && producer != CUSTOMERS_PRODUCER { draw(1..150) } else { draw(1..8) };
            let updates = (0..length).map(|_| self.draw_update(producer)).collect();
            self.producers[producer].push(Batch { updates, time: None });
        }
        self.producers[producer][position].updates.clone()
    }

    fn draw_update(&mut self, producer: usize) -> (Vec<i64>, i64) {
        if producer == CUSTOMERS_PRODUCER {
            return (vec![draw(0..CUSTOMERS), draw(0..REGIONS)], if chance(0.15) { -1 } else { 1 });
        }
        let live = &mut self.live_orders[producer];
        if !live.is_empty() && chance(0.4) {
            return (live.swap_remove(draw(0..live.len())), -1);
        }
        self.orders_made += 1;
        // One customer has many of the orders, and may become a hot key.
        let customer = if chance(0.4) { 0 } else { draw(0..CUSTOMERS) };
        let order = vec![self.orders_made, customer, draw(0..1000)];
        live.push(order.clone());
        (order, 1)
    }

    pub fn acknowledge(&mut self, producer: usize, position: usize, time: Time) {
        digest((producer, position, time.0));
        count("acknowledgements", 1);
        let first = *self.producers[producer][position].time.get_or_insert(time);
        assert!(first == time, "batch {position} of producer {producer} was acknowledged at {first} and at {time}");
        self.latest = self.latest.max(time);
    }

    /// Returns the id of the row to insert.
    pub fn begin_insert(&mut self) -> i64 {
        self.inserts.push(Insert::Unknown);
        self.inserts.len() as i64 - 1
    }

    pub fn end_insert(&mut self, id: i64, outcome: Insert) {
        self.inserts[id as usize] = outcome;
        self.in_doubt.extend(matches!(outcome, Insert::Unknown).then_some(id));
        if let Insert::Applied(time) = outcome {
            count("acknowledgements", 1);
            self.latest = self.latest.max(time);
        }
    }

    pub fn answer(&mut self, time: Time, relation: &'static str, rows: Rows) {
        self.answer_in_part(time, relation, Filter::None, rows);
    }

    pub fn answer_in_part(&mut self, time: Time, relation: &'static str, filter: Filter, rows: Rows) {
        digest((time.0, relation, &rows));
        self.latest = self.latest.max(time);
        self.answers.push((time, relation, filter, rows));
    }

    /// Checks every answer. Every batch must have been acknowledged.
    pub fn check(&mut self) {
        let mut batches = Vec::new();
        for (producer, own) in self.producers.iter().enumerate() {
            let times = Vec::from_iter(own.iter().map(|batch| batch.time.expect("every batch is acknowledged")));
            assert!(times.is_sorted(), "the batches of producer {producer} took effect out of order");
            batches.extend(times.into_iter().zip(own).map(|(time, batch)| (time, producer, &batch.updates)));
        }
        batches.sort_by_key(|(time, ..)| *time);
        self.answers.sort_by_key(|(time, ..)| *time);

        let mut batches = batches.into_iter().peekable();
        let mut tables = Tables::default();
        for (time, relation, filter, rows) in &self.answers {
            while let Some((_, producer, updates)) = batches.next_if(|(applied, ..)| applied <= time) {
                updates.iter().for_each(|(row, diff)| tables.apply(producer, row, *diff));
            }
            let mut expected = match *relation {
                "notes" => tables.notes(&self.inserts, *time, rows),
                _ if stacked::has(relation) => stacked::compute(relation, *time, &tables.regions, &tables.orders),
                _ => tables.compute(relation),
            };
            expected.retain(|row, _| match *filter {
                Filter::None => true,
                Filter::Values(column, values) => values.contains(&row[column]),
                Filter::Even(column) => row[column] % 2 == 0,
            });
            if *rows != expected {
                let mut surplus = rows.clone();
                expected.into_iter().for_each(|(row, count)| add(&mut surplus, row, -count));
                panic!("{relation} is wrong at time {time} with {filter:?}, by these rows and counts: {surplus:?}");
            }
        }
        count("answers checked", self.answers.len() as u64);
    }
}

#[derive(Default)]
struct Tables {
    regions: BTreeMap<i64, i64>,
    orders: Rows,
    /// Statements whose outcome was unknown, and whose rows have been seen.
    seen_notes: BTreeSet<i64>,
}

impl Tables {
    fn apply(&mut self, producer: usize, row: &[i64], diff: i64) {
        match producer {
            CUSTOMERS_PRODUCER if diff > 0 => _ = self.regions.insert(row[0], row[1]),
            CUSTOMERS_PRODUCER => _ = self.regions.remove(&row[0]),
            _ => add(&mut self.orders, row.to_vec(), diff),
        }
    }

    /// A statement whose outcome is unknown may take effect at any time, but then for good.
    fn notes(&mut self, inserts: &[Insert], time: Time, answer: &Rows) -> Rows {
        self.seen_notes.extend(answer.keys().map(|row| row[0]));
        let is_there = |(id, insert): &(i64, &Insert)| match insert {
            Insert::Applied(applied) => *applied <= time,
            Insert::Refused => false,
            Insert::Unknown => self.seen_notes.contains(id),
        };
        (0..).zip(inserts).filter(is_there).map(|(id, _)| (vec![id], 1)).collect()
    }

    fn compute(&self, relation: &str) -> Rows {
        let orders = self.orders.keys().map(|order| (order[1], order[2]));
        let placed = orders.clone().filter_map(|(customer, amount)| Some((*self.regions.get(&customer)?, amount)));
        let rows: Vec<Vec<i64>> = match relation {
            "orders" => return self.orders.clone(),
            "customers" => self.regions.iter().map(|(id, region)| vec![*id, *region]).collect(),
            "placed" => placed.map(|(region, amount)| vec![amount, region]).collect(),
            "totals" => groups(placed).map(|(region, all)| vec![region, all.len() as i64, all.iter().sum()]).collect(),
            "largest" => groups(orders).map(|(id, all)| vec![id, all.into_iter().fold(i64::MIN, i64::max)]).collect(),
            _ if let Some(wanted) = SLICED.iter().position(|name| *name == relation) => {
                orders.filter(|(customer, _)| *customer == wanted as i64).map(|(_, amount)| vec![amount]).collect()
            }
            "referred" => {
                let mut found = Vec::from_iter(self.regions.iter().map(|(id, region)| vec![*id, *region]));
                let referrals = BTreeSet::from_iter(orders.filter(|order| order.1 < 120).map(|(by, it)| (by, it % 12)));
                let mut visited = 0;
                while let Some(&[id, region]) = found.get(visited).map(Vec::as_slice) {
                    for (_, referred) in referrals.range((id, 0)..(id + 1, 0)) {
                        let row = vec![*referred, region];
                        found.extend((!found.contains(&row)).then_some(row));
                    }
                    visited += 1;
                }
                found
            }
            other => unreachable!("there is no relation {other}"),
        };
        let mut counted = Rows::new();
        rows.into_iter().for_each(|row| *counted.entry(row).or_default() += 1);
        counted
    }
}

fn groups(pairs: impl Iterator<Item = (i64, i64)>) -> impl Iterator<Item = (i64, Vec<i64>)> {
    let mut groups = BTreeMap::<i64, Vec<i64>>::new();
    pairs.for_each(|(key, value)| groups.entry(key).or_default().push(value));
    groups.into_iter()
}
