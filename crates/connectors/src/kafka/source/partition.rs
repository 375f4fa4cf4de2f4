//! One partition that a task has taken over: where it goes on, and the writes that move that place.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use node::PositionWriter;
use rdkafka::Offset;
use sql::{Error, Relation, Result, SqlState};

use super::check::first_offset;
use super::compaction::{Horizon, is_older};
use super::place::{Landmark, Place};
use super::reader::{Reader, Stretch};
use super::settings::Settings;
use super::{epoch, start_over};
use crate::kafka::decode::Decoded;
use crate::kafka::inquiry::Inquiry;
use crate::kafka::messages::Message;
use crate::kafka::thread::OnThread;
use crate::statements::position_name;
use crate::task::{Failure, Task};
use crate::writer::{Rejected, Writer};

pub struct Partition {
    pub writer: Writer,
    /// All before it has been sent.
    place: Place,
    /// Whether the table has nothing of it yet.
    is_unread: bool,
    /// Only for an envelope that has deletions.
    horizon: Option<Horizon>,
}

/// The position of a partition that no topic has, since its number has this `bit` too.
pub async fn claim(task: &Task, partition: i32, bit: u32) -> Result<PositionWriter> {
    let name = position_name(task.connector.id, partition.unsigned_abs() | bit);
    task.node.position_writer(&name, task.permission()).await
}

impl Partition {
    /// Takes it over, and has `reader` begin at its place. Stops the source unless the log still has that place.
    pub async fn open(
        task: &Task,
        settings: &Settings,
        asking: &OnThread<Arc<Inquiry>>,
        reader: &Reader,
        number: i32,
    ) -> Result<Self, Failure> {
        let mut writer = task.writer(number.unsigned_abs()).await?;
        let (saved, moved) = writer.committed()?.map(|(position, time)| (Place::of(position), time)).unzip();
        let first = first_offset(&task.connector, number);
        let wanted = saved.map(|place| place.next_offset).or(first);
        let ask = move |inquiry: &mut Arc<Inquiry>| {
            let offset = |edge| Ok::<_, Error>(inquiry.offsets(&[number], edge)?[&number]);
            let (start, end) = (offset(Offset::Beginning)?, offset(Offset::End)?);
            if wanted <= Some(end) {
                return Ok((start, end));
            }
            inquiry.require_agreed_leader(number)?;
            Ok((start, offset(Offset::End)?))
        };
        let (start, end) = asking.call(ask).await?;
        let wanted = wanted.unwrap_or(start);
        let named = format!("partition {number} of topic \"{}\"", settings.topic.name);
        if wanted > end {
            let message = format!("{named} ends at offset {end}, but was read up to {wanted}");
            return Err(start_over(Error::new(SqlState::DATA_CORRUPTED, message)));
        }
        let mut gaps = Vec::new();
        if wanted < start {
            let reason = format!("offsets {wanted} to {} of {named} were deleted before they were read", start - 1);
            if settings.stops_on_gap {
                return Err(Failure::Stop(Error::new(SqlState::SNAPSHOT_TOO_OLD, reason).with_hint(
                    "Raise the topic's retention. To go on without them, SET (on_gap = 'skip') and RESUME the source.",
                )));
            }
            gaps.push(Rejected { position: format!("{number}:{wanted}"), bytes: Vec::new(), reason });
        }
        let place = saved.filter(|_| wanted >= start).unwrap_or(Place { next_offset: wanted.max(start), last: None });
        // Even the start is saved, so that a gap before the first message is noticed.
        if saved != Some(place) {
            writer.send(place.position(), Vec::new(), gaps).await?;
        }
        let horizon = match settings.tombstone_life {
            None => None,
            Some(_) => Some(Horizon::claim(task, number, moved).await?),
        };
        let lacks_landmark = saved == Some(place) && place.last.is_none();
        let epoch = if lacks_landmark { epoch::saved(task, number).await? } else { None };
        reader.add(number, place, epoch, start).await?;
        Ok(Self { writer, place, is_unread: saved.is_none() || first == Some(wanted), horizon })
    }

    pub fn next_offset(&self) -> i64 {
        self.place.next_offset
    }

    /// Up to where it is known to have committed.
    pub fn saved_offset(&mut self) -> Result<i64> {
        Ok(self.writer.committed()?.map_or(0, |(position, _)| Place::of(position).next_offset))
    }

    /// Queues what has become of `stretch`, and of any `gap` before it.
    pub async fn send(
        &mut self,
        task: &Task,
        table: &Arc<Relation>,
        Stretch { messages, next_offset }: Stretch,
        Decoded { signed, rejected }: Decoded,
        gap: Option<Rejected>,
    ) -> Result<()> {
        let rejected = rejected.into_iter().map(|(index, rejection)| {
            let Message { partition, offset, key, value, .. } = messages.get(index);
            let bytes = value.or(key).unwrap_or_default().to_vec();
            Rejected { position: format!("{partition}:{offset}"), bytes, reason: rejection.reason }
        });
        let (rejected, last) = (gap.into_iter().chain(rejected).collect(), messages.iter().next_back());
        let rows = Vec::from_iter((signed.num_rows() > 0).then(|| (table.clone(), signed)));
        if let Some(Message { partition, epoch: Some(epoch), .. }) = last
            && self.place.last.is_none_or(|before| before.epoch.is_some_and(|before| before < epoch))
        {
            epoch::save(task, partition, epoch).await?;
        }
        if std::mem::take(&mut self.is_unread) {
            self.was_complete_at(SystemTime::now());
        }
        self.place = Place { next_offset, last: last.map(Landmark::of).or(self.place.last) };
        self.writer.send(self.place.position(), rows, rejected).await
    }

    /// The table lacks nothing that the partition had at that `moment`.
    pub fn was_complete_at(&mut self, moment: SystemTime) {
        self.horizon.iter_mut().for_each(|horizon| horizon.moment = horizon.moment.max(moment));
    }

    /// Whether the table has rows of it, and may have lacked a deletion for so long.
    pub fn has_been_behind_for(&self, life: Duration) -> bool {
        !self.is_unread && self.horizon.as_ref().is_some_and(|horizon| is_older(horizon.moment, life))
    }

    pub async fn save_horizon(&mut self, tombstone_life: Option<Duration>) -> Result<()> {
        let Some(horizon) = &mut self.horizon else { return Ok(()) };
        horizon.save(tombstone_life).await
    }
}
