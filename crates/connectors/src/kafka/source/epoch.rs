//! The latest leader's epoch from which a partition has been read, for a position that has no fingerprint.
//!
//! A last message that is far back does not fit in one. So the epoch is saved as the position of a partition that no topic
//! has, before any message of that epoch is.

use node::Position;
use sql::Result;

use super::partition::claim;
use crate::task::Task;

const EPOCH_BIT: u32 = 1 << 30;

pub async fn saved(task: &Task, partition: i32) -> Result<Option<u32>> {
    Ok(claim(task, partition, EPOCH_BIT).await?.committed().map(|(position, _)| (position.offset - 1) as u32))
}

pub async fn save(task: &Task, partition: i32, epoch: u32) -> Result<()> {
    let (mut writer, offset) = (claim(task, partition, EPOCH_BIT).await?, u64::from(epoch) + 1);
    if writer.committed().is_none_or(|(position, _)| position.offset < offset) {
        writer.send(Position { offset, ..Position::default() }, &[]).await?;
    }
    writer.flush().await
}
