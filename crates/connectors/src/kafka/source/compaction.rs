//! Notices when compaction may have removed a deletion before it was read, which would leave its row for good.
//!
//! Compaction keeps a deletion for the topic's `delete.retention.ms` after it has removed the key's older values. So each
//! partition has a *horizon*: a moment at which the table had all of it, or else none of it. Any deletion that the table
//! still needs stays for that long after the horizon. Later, an offset without a message may have been one.

use std::time::{Duration, SystemTime};

use node::{Position, PositionWriter, Time};
use sql::Result;

use super::partition::claim;
use crate::task::Task;

/// A horizon is saved as the position of a partition that no topic has, since a backup keeps those.
const HORIZON_BIT: u32 = 1 << 31;
const MAX_SAVE_SPACING: Duration = Duration::from_secs(60);
const SAVES_IN_A_LIFE: u32 = 10;

pub struct Horizon {
    pub moment: SystemTime,
    saved: Option<SystemTime>,
    writer: PositionWriter,
}

impl Horizon {
    /// If none is saved, it is when the partition's position last `moved`.
    pub async fn claim(task: &Task, partition: i32, moved: Option<Time>) -> Result<Self> {
        let writer = claim(task, partition, HORIZON_BIT).await?;
        let at = |ms| SystemTime::UNIX_EPOCH + Duration::from_millis(ms);
        let saved = writer.committed().map(|(position, _)| at(position.offset));
        Ok(Self { moment: saved.or(moved.map(|time| at(time.0))).unwrap_or_else(SystemTime::now), saved, writer })
    }

    /// Call it at any time. It writes often enough that a restart takes little of a tombstone's `life`.
    pub async fn save(&mut self, life: Option<Duration>) -> Result<()> {
        let spacing = life.map_or(MAX_SAVE_SPACING, |life| life / SAVES_IN_A_LIFE);
        let spacing = spacing.clamp(super::SURVEY_SPACING, MAX_SAVE_SPACING);
        if self.saved.is_some_and(|saved| self.moment < saved + spacing) {
            return Ok(());
        }
        self.saved = Some(self.moment);
        let since_1970 = self.moment.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
        self.writer.send(Position { offset: since_1970.as_millis() as u64, ..Position::default() }, &[]).await
    }
}

pub fn is_older(moment: SystemTime, life: Duration) -> bool {
    moment.elapsed().is_ok_and(|age| age > life)
}
