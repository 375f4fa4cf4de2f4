//! Tries a source's options when they are given, and notes which topic it reads and where that began.

use std::collections::BTreeMap;

use node::{Node, POSITION_SUFFIX, Position, Time};
use sql::{Connector, Error, Relation, Result, Source};

use super::Offsets;
use super::moved::{self, RESEND_OPTION};
use super::order::Order;
use super::place::Place;
use super::settings::Settings;
use super::start::{self, Start};
use crate::kafka::inquiry::{Inquiry, Origin};
use crate::kafka::thread::OnThread;
use crate::kafka::{Topic, topic_note};
use crate::kinds::{Checked, New};
use crate::options::{Options, invalid};
use crate::statements::position_name;

/// The note of how many partitions there were when the source was made. Later ones are read from offset zero.
pub const FIRST_PARTITIONS: &str = "partitions";
/// The note of where each of them began. Sources of earlier releases lack it.
const FIRST_OFFSETS: &str = "first_offsets";
const MAX_TASKS_A_NODE: usize = 4;

pub async fn check(new: &New) -> Result<Checked> {
    let table = new.table.as_ref().ok_or_else(|| Error::internal("a Kafka source has a table"))?;
    let settings = Settings::of(&new.options, table, &new.draft)?;
    let start = match &new.existing {
        None => Start::of(&new.options)?,
        Some(old) if start::OPTIONS.iter().all(|it| old.options.get(*it) == new.draft.options.get(*it)) => {
            Start::Earliest
        }
        Some(_) => return Err(invalid("a source's start can't be changed").with_hint("Create another source.")),
    };
    let mut notes = BTreeMap::from([topic_note(new)?]);
    let name = settings.topic.name.clone();
    let asking = OnThread::new("kafka-ask", Inquiry::new(settings.topic.clone())?)?;
    let ask = move |inquiry: &mut Inquiry| {
        let (origin, count) = inquiry.describe()?;
        let firsts = start.offsets(inquiry, count)?;
        inquiry.require_readable()?;
        Ok((firsts, origin))
    };
    let (firsts, origin) = asking.call(ask).await?;
    if let Some(registry) = &settings.registry {
        registry.check().await?;
    }
    if let Some(existing) = &new.existing {
        let hint = "Offsets in one topic mean nothing in another. Create another source.";
        origin_so_far(new, existing).await.check(&origin, &name).map_err(|error| error.with_hint(hint))?;
    } else {
        settings.rules.check_columns(table)?;
        notes.insert(FIRST_PARTITIONS.into(), firsts.len().to_string());
        notes.insert(FIRST_OFFSETS.into(), Vec::from_iter(firsts.values().map(i64::to_string)).join(" "));
    }
    if let Some(unread) = doubted_backlog(new, &settings, table, &firsts).await? {
        asking.call(move |inquiry| moved::check(inquiry, &unread)).await?;
    }
    notes.extend(origin.notes());
    let nodes = new.node.member_incarnations().len().max(1);
    let tasks = firsts.len().clamp(nodes.min(MAX_TASKS_A_NODE), nodes * MAX_TASKS_A_NODE);
    Ok(Checked { tasks: tasks as u32, notes, ..Checked::default() })
}

/// Where the unread messages begin, if the statement has the source trust their order, as it has not so far.
async fn doubted_backlog(
    new: &New,
    settings: &Settings,
    table: &Relation,
    firsts: &Offsets,
) -> Result<Option<Offsets>> {
    let count = firsts.len() as i32;
    let order = Order::of(&new.draft, settings, table, count);
    if new.options.flag(RESEND_OPTION)? || !order.is_some_and(|order| order.trusts(count)) {
        return Ok(None);
    }
    let Some(old) = &new.existing else { return Ok(Some(firsts.clone())) };
    let declared = Options::readable(&old.options, &new.node.known_catalog())?.number("partitions")?;
    let first = old.notes.get(FIRST_PARTITIONS).and_then(|first| first.parse().ok()).unwrap_or(count);
    if count <= first || Some(count) <= declared {
        return Ok(None);
    }
    let reading = new.node.read(None).await?;
    positions(&new.node, old, count, reading.time()).await.map(Some)
}

/// A source of an earlier release notes none until it runs. Its brokers so far may still be there to ask.
async fn origin_so_far(new: &New, existing: &Connector) -> Origin {
    let noted = Origin::noted(&existing.notes);
    if noted != Origin::default() {
        return noted;
    }
    let ask = async {
        let topic = Topic::of(&Options::resolve(&existing.options, &new.node.known_catalog())?)?;
        OnThread::new("kafka-ask", Inquiry::new(topic)?)?.call(|inquiry| Ok(inquiry.describe()?.0)).await
    };
    ask.await.unwrap_or(noted)
}

/// Up to where the table of `source` had each of `count` partitions at `time`.
pub async fn positions(node: &Node, source: &Connector, count: i32, time: Time) -> Result<Offsets> {
    let saved = node.last_numbers(time).await?;
    let position = |partition: i32| {
        let saved = saved.get(&(position_name(source.id, partition.unsigned_abs()) + POSITION_SUFFIX));
        let saved = saved.map(|&offset| Place::of(Position { offset, ..Position::default() }).next_offset);
        (partition, saved.or(first_offset(source, partition)).unwrap_or(0))
    };
    Ok((0..count).map(position).collect())
}

/// Where `source` is to begin a partition, if that is known.
pub fn first_offset(source: &Connector, partition: i32) -> Option<i64> {
    if source.notes.get(FIRST_PARTITIONS)?.parse().is_ok_and(|count: i32| partition >= count) {
        return Some(0);
    }
    source.notes.get(FIRST_OFFSETS)?.split(' ').nth(partition as usize)?.parse().ok()
}
