//! Subscribers of all rows, of some values, and by other filters. Some merge times, some read slowly, and some stay away for a
//! while. Each resumes on any node where its last session ended, unless that is too long ago.

use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use node::{Node, Start, Time};
use sql::{Result, Session, Statement};
use tokio::time::sleep;

use super::{Clients, each_once, is_paused, stacked};
use crate::context::{chance, count, draw, ms, pick, up_to};
use crate::history::{self, Filter, RELATIONS, Rows};

pub const SUBSCRIBERS: usize = 4;
/// Columns that can be filtered, with their positions. Not all are keys, and customer 0 may be hot.
const FILTERED: [(&str, &str, usize); 5] = [
    ("customers", "id", 0),
    ("customers", "region", 1),
    ("orders", "customer", 1),
    ("totals", "region", 0),
    ("largest", "customer", 0),
];

#[derive(Clone)]
pub struct Subscriber {
    relation: &'static str,
    filter: Filter,
    query: String,
    merges: bool,
    /// Now and then it rests for up to so long, in the middle of a time or after one.
    max_rest: Duration,
    /// The last complete time that it has, and its rows then.
    pub has: Option<(Time, Rows)>,
}

impl Subscriber {
    /// The first is prompt, and wants every row and time. The second wants the same rows, and so may share its feed.
    pub fn draw_all() -> Vec<Self> {
        let relation =
            if stacked::is_on() { pick(&["overdue", "recent"]) } else { pick(&RELATIONS[..RELATIONS.len() - 1]) };
        let query = format!("SELECT * FROM {relation}");
        let first = Self { relation, filter: Filter::None, query, merges: false, max_rest: ms(0), has: None };
        let other = |number| {
            let rows = if number == 1 { first.clone() } else { Self::filtered(&first) };
            Self { merges: chance(0.3), max_rest: pick(&[ms(0), ms(300), ms(5000)]), ..rows }
        };
        [first.clone()].into_iter().chain((1..SUBSCRIBERS).map(other)).collect()
    }

    fn filtered(like: &Self) -> Self {
        let ((relation, name, column), [a, b]) =
            (pick(if stacked::is_on() { &stacked::FOLLOWED[..] } else { &FILTERED }), [draw(0..2), draw(2..4)]);
        let (filter, condition) = match chance(0.6) {
            true => (Filter::Values(column, [a, b]), format!("{name} IN ({a}, {b})")),
            false => (Filter::Even(column), format!("{name} % 2 = 0")),
        };
        Self { relation, filter, query: format!("SELECT * FROM {relation} WHERE {condition}"), ..like.clone() }
    }
}

impl Clients {
    pub(super) async fn subscribe(&self, node: &Node, number: usize) -> Result<()> {
        let Err(error) = self.follow(node, number).await else { return Ok(()) };
        let subscriber = &mut self.state().subscribers[number];
        if error.sqlstate == node::OUT_OF_RANGE {
            subscriber.has = None;
        }
        if is_paused(subscriber.relation, &error) { Ok(()) } else { Err(error) }
    }

    async fn follow(&self, node: &Node, number: usize) -> Result<()> {
        let Subscriber { relation, filter, query, merges, max_rest, has } = self.state().subscribers[number].clone();
        let rest = async |likelihood| {
            if !max_rest.is_zero() && self.state().max_pause.is_some() && chance(likelihood) {
                count("subscribers' rests", 1);
                sleep(up_to(max_rest)).await;
            }
        };
        rest(0.5).await;
        let Statement::Query(query) = sql::parse(&query)?.remove(0) else { unreachable!("{query} is a query") };
        let statement = sql::Subscribe { query: query.query, after: None, options: Default::default() };
        let plan = Session::default().prepare(&node.catalog().await?, &Statement::Subscribe(statement), &[])?;
        let request = node::Subscribe {
            scan: Arc::new(plan.subscription(&[])?),
            named: plan.named().to_vec(),
            start: has.as_ref().map_or(Start::Snapshot, |(time, _)| Start::After(*time)),
            merge: merges,
            contact: Some(node::Contact::default()),
        };
        let mut changes = node.subscribe(request).await?;
        let (mut position, mut rows) = has.unwrap_or_default();
        let (mut parts, mut unfinished) = (Vec::new(), None);
        // A session that was left behind ends in time.
        for _ in 0..draw(20..200) {
            let change = changes.try_next().await?.expect("a subscription ends only with an error");
            let time = change.time;
            assert!(time > position, "a subscriber was given time {time} after {position}");
            assert!(*unfinished.get_or_insert(time) == time, "a subscriber was given part of a time");
            parts.push(change.rows);
            if change.complete {
                let changed = each_once(&std::mem::take(&mut parts));
                // No change has come later than its own time. That of the clock is whichever tick is next.
                if !merges && relation != "overdue" && position > Time::MIN && !changed.is_empty() {
                    self.record(|state| state.history.answer_in_part(Time(time.0 - 1), relation, filter, rows.clone()));
                }
                changed.into_iter().for_each(|(row, diff)| history::add(&mut rows, row, diff));
                position = unfinished.take().expect("it has just been set");
                self.record(|state| {
                    state.history.answer_in_part(time, relation, filter, rows.clone());
                    state.subscribers[number].has = Some((time, rows.clone()));
                });
            }
            rest(0.1).await;
        }
        Ok(())
    }
}
