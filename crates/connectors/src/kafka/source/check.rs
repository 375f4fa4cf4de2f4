//! Tries a source's options when they are given, and notes which topic it reads and where that began.

use std::collections::BTreeMap;

use sql::{Connector, Error, Result};

use super::settings::Settings;
use super::start::{self, Start};
use crate::kafka::inquiry::{Inquiry, Origin};
use crate::kafka::thread::OnThread;
use crate::kafka::{Topic, topic_note};
use crate::kinds::{Checked, New};
use crate::options::{Options, invalid};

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
    let asking = OnThread::new("kafka-ask", Inquiry::new(settings.topic)?)?;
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
    notes.extend(origin.notes());
    let nodes = new.node.member_incarnations().len().max(1);
    let tasks = firsts.len().clamp(nodes.min(MAX_TASKS_A_NODE), nodes * MAX_TASKS_A_NODE);
    Ok(Checked { tasks: tasks as u32, notes, ..Checked::default() })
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

/// Where `source` is to begin a partition, if that is known.
pub fn first_offset(source: &Connector, partition: i32) -> Option<i64> {
    if source.notes.get(FIRST_PARTITIONS)?.parse().is_ok_and(|count: i32| partition >= count) {
        return Some(0);
    }
    source.notes.get(FIRST_OFFSETS)?.split(' ').nth(partition as usize)?.parse().ok()
}
