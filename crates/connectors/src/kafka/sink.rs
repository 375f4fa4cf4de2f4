//! Writes a relation's changes to a topic, whole times in each of Kafka's transactions.
//!
//! A topic has one transactional id. A writer that takes it up fences the last, whose open transaction is then settled.
//! Only after that does it read from the progress topic where to go on.
//!
//! A sink that has lost the history after that time reads its topic, and sends the difference between that and a snapshot.

mod consumer;
mod ends;
mod settings;
mod spread;
mod verify;
mod writer;

use arrow::array::RecordBatch;
use node::Time;
use sql::{Connector, ConnectorObject, Result, System};

use self::consumer::{Consumer, Purpose};
pub(super) use self::ends::Ends;
use self::settings::Settings;
pub(crate) use self::settings::unique_key;
use self::spread::Spread;
pub use self::verify::verify;
use self::writer::Writer;
use super::inquiry::Origin;
use super::invalid;
use super::thread::OnThread;
use crate::kinds::{Checked, New};
use crate::options::Options;
use crate::sink::{self, Columns, Delivered, Destination, Identity, REPLACE_OPTION, Step, occupied};
use crate::task::Task;
use crate::verify::tally::Tally;

/// Has the time of a restored sink's creation, once the other notes describe its own topic.
const SETTLED_NOTE: &str = "settled";

pub async fn check(new: &New) -> Result<Checked> {
    let (columns, mut notes) = Columns::of_new(new)?;
    let (topic_note, topic) = super::topic_note(new)?;
    let settings = Settings::of(&new.options, &columns)?;
    let catalog = new.node.catalog().await?;
    if let Some(sink) = &new.existing
        && let Ok(old) = Settings::of(&Options::resolve(&sink.options, &catalog)?, &columns)
        && (old.envelope, old.appends, old.skips_snapshot, &old.key)
            != (settings.envelope, settings.appends, settings.skips_snapshot, &settings.key)
    {
        return Err(invalid("a Kafka sink's key and envelope can't be changed, nor whether it has a snapshot")
            .with_hint("Create another sink."));
    }
    let writer = connect(settings).await?;
    let (origin, partitions, last) =
        writer.call(|it| Ok((it.origin.clone(), it.partitions, it.last_commit()?))).await?;
    let replaces = new.options.flag(REPLACE_OPTION)?;
    if let Some(sink) = &new.existing {
        check_origin(sink, &origin, &topic)?;
    } else {
        let shares_topic = |other: &Connector| {
            (other.object(), other.system) == (ConnectorObject::Sink, System::Kafka)
                && other.notes.get(&topic_note) == Some(&topic)
                && Origin::noted(&other.notes).check(&origin, &topic).is_ok()
        };
        if !replaces && (last.is_some() || catalog.connectors().any(|other| shares_topic(other))) {
            return Err(occupied(format!("topic \"{topic}\" has, or has had, another sink")));
        }
        writer.call(|writer| writer.require_readable()).await?;
        // The brokers thus judge the user's rights and `transaction_seconds`. It fences only a sink that is to be replaced.
        writer.call(|writer| writer.check_transactions()).await?;
        notes.extend(origin.notes());
        notes.extend([Spread { partitions, is_by_spelling: false }.note()]);
    }
    notes.extend(replaces.then(|| (Connector::REPLACES_NOTE.into(), topic.clone())));
    notes.extend([sink::quota_note(&new.options)?, (topic_note, topic)]);
    Ok(Checked { tasks: 1, notes: notes.into_iter().collect(), ..Checked::default() })
}

async fn connect(settings: Settings) -> Result<OnThread<Writer>> {
    let writer = OnThread::new("kafka-sink", ())?.call(|()| Writer::new(settings)).await?;
    OnThread::new("kafka-sink", writer)
}

/// Whether it came out of a backup, and its notes are still those of the original's topic.
fn is_unsettled(sink: &Connector) -> bool {
    sink.is_from_backup && sink.notes.get(SETTLED_NOTE) != sink.created.map(|time| time.to_string()).as_ref()
}

fn check_origin(sink: &Connector, origin: &Origin, topic: &str) -> Result<()> {
    if is_unsettled(sink) { Ok(()) } else { Origin::noted(&sink.notes).check(origin, topic).map_err(writer::for_good) }
}

pub(crate) struct Sink {
    writer: OnThread<Writer>,
    identity: Identity,
    merges: bool,
    /// While a snapshot is compared with what the topic has.
    consumer: Option<Consumer>,
}

impl Destination for Sink {
    const SNAPSHOT_REPLACES_ALL: bool = false;

    async fn open(task: &Task, columns: &Columns, identity: Identity) -> Result<(Self, Option<Delivered>)> {
        let settings = Settings::of(&task.options, columns)?;
        let (merges, topic) = (settings.merges, settings.topic.name.clone());
        let writer = connect(settings).await?;
        let (origin, partitions) = writer.call(|writer| Ok((writer.origin.clone(), writer.partitions))).await?;
        check_origin(&task.connector, &origin, &topic)?;
        sink::note_if_missing(task, origin.notes().collect()).await?;
        let replaces = task.connector.notes.contains_key(Connector::REPLACES_NOTE);
        let delivered = writer.call(move |writer| writer.take_over(identity, replaces)).await?;
        if delivered.as_ref().is_some_and(|last| last.sink != identity) {
            return Ok((Self { writer, identity, merges, consumer: None }, delivered));
        }
        let mut spread = Spread::noted(&task.connector);
        if is_unsettled(&task.connector) {
            spread = spread.map(|spread| Spread { partitions, ..spread });
            let settle = |_: &mut _, sink: &mut Connector| {
                sink.notes.extend(origin.notes().chain([(SETTLED_NOTE.into(), identity.created.to_string())]));
                sink.notes.extend(spread.map(Spread::note));
                Ok(())
            };
            task.alter(settle).await?;
        }
        let spread = writer.call(move |writer| writer.spread_keys(spread)).await?;
        sink::note_if_missing(task, spread.map(Spread::note).into_iter().collect()).await?;
        Ok((Self { writer, identity, merges, consumer: None }, delivered))
    }

    async fn start_over(&mut self, task: &Task, columns: &Columns) -> Result<()> {
        let sink = task.current(&*task.node.catalog().await?)?.clone();
        let ends = self.writer.call(|writer| Ok(writer.ends.clone())).await?;
        // All earlier writers have been fenced, so every committed message counts.
        let consumer = Consumer::new(Settings::of(&task.options, columns)?, sink, Time::MAX, Purpose::GoingOn);
        self.consumer = Some(consumer.read(ends).await?);
        Ok(())
    }

    fn merges(&self) -> bool {
        self.merges
    }

    async fn write(&mut self, step: Step, rows: RecordBatch) -> Result<()> {
        match &mut self.consumer {
            Some(consumer) => node::in_place(rows.get_array_memory_size(), || consumer.expect(&rows)),
            None => self.writer.call(move |writer| writer.write(step, &rows)).await,
        }
    }

    async fn end_time(&mut self, step: Step) -> Result<()> {
        let (identity, mut tally) = (self.identity, self.consumer.take().map(|consumer| consumer.tally));
        let end = move |writer: &mut Writer| {
            while let Some(differences) = tally.as_mut().map_or(Ok(None), Tally::next_differences)? {
                differences.iter().try_for_each(|difference| writer.correct(step, difference))?;
            }
            writer.end_time(identity, step)
        };
        self.writer.call(end).await
    }

    async fn commit(&mut self, time: Time) -> Result<()> {
        let identity = self.identity;
        self.writer.call(move |writer| writer.commit(identity, time)).await
    }
}
