//! Tells whether the upstream's log is still the one that we have read, and not that of a restored or another server.
//!
//! A restore from an archive, or a promotion, begins a new timeline, and says where. A copy of the disk that is put back does
//! not. But its slot has gone back too, so the log from there to our position is read again, and must end in the commit that we
//! saw last. Each position carries a fingerprint of that commit. After a snapshot, or if that commit is far back, it names instead
//! a place since which there has been none.
//!
//! A migration changes our tables with no such commit, so the log must be proved to be ours up to the last one too. And a restored
//! server gives out the ids of tables and columns again. Those are trusted only while it has run without a break since a proof.

use node::Position;
use pgwire_replication::Lsn;
use sql::{Connector, Error, Result, SqlState};

use super::replication::Replication;
use super::upstream::{in_time, lsn};

/// The note that names the [run](super::upstream::Upstream::run) of the server in which our tables were last proved to be its own.
pub const RUN: &str = "run";
/// The note with a place in the log after all that migrations have shown here.
pub const MIGRATED: &str = "migrated";
const ANY_TIMELINE: &str = "any";
/// In place of a time, which always has its highest bit set.
const NO_COMMIT: u32 = 1;

/// The end of a commit's record, and its time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Commit {
    pub end: Lsn,
    /// Its low bits.
    time: u32,
    /// A position of an earlier release has none.
    whole_time: Option<u64>,
}

impl Commit {
    pub fn new(end: Lsn, time_micros: i64) -> Self {
        Self { end, time: time_micros as u32 | 1 << 31, whole_time: Some(time_micros.cast_unsigned()) }
    }

    /// Stands for whatever came before `end`.
    pub fn any_before(end: Lsn) -> Self {
        Self { end, time: NO_COMMIT, whole_time: None }
    }

    pub fn is_known(self) -> bool {
        self.time != NO_COMMIT
    }

    /// Whether `replayed` is this commit, by all that is known of it.
    pub fn is(self, replayed: Self) -> bool {
        self == Self { whole_time: self.whole_time.and(replayed.whole_time), ..replayed }
    }

    /// The last commit before `position`.
    pub fn before(position: Position) -> Self {
        match position.offset.checked_sub(position.fingerprint >> 32) {
            Some(end) if position.fingerprint != 0 => {
                Self { end: Lsn(end), time: position.fingerprint as u32, whole_time: position.digest }
            }
            _ => Self::any_before(Lsn(position.offset)),
        }
    }
}

pub fn position(at: Lsn, last: Commit) -> Position {
    let (distance, time, digest) = u32::try_from(at.0 - last.end.0)
        .map_or((u32::MAX, NO_COMMIT, None), |distance| (distance, last.time, last.whole_time));
    Position { offset: at.0, fingerprint: u64::from(distance) << 32 | u64::from(time), digest }
}

/// Notes that our tables show what a job has found in the catalog, or in a snapshot, before `until`.
pub fn note_migration(source: &mut Connector, until: Lsn) {
    if until > last_migration(source) {
        source.notes.insert(MIGRATED.to_owned(), until.to_string());
    }
}

pub fn last_migration(source: &Connector) -> Lsn {
    source.notes.get(MIGRATED).and_then(|noted| lsn(noted).ok()).unwrap_or_default()
}

/// Names a server's history, as a source's notes keep it: its system identifier and its timeline. Also gives the end of its log.
pub async fn identify(replication: &mut Replication) -> Result<(String, Lsn)> {
    let [system, timeline, end, ..] = &in_time(replication.command("IDENTIFY_SYSTEM")).await?[..] else {
        return Err(Error::new(SqlState::PROTOCOL_VIOLATION, "PostgreSQL has not identified itself"));
    };
    Ok((format!("{system} {timeline}"), lsn(end)?))
}

/// What to remember of the history called `now`. A standby's timeline may change while we read from it.
pub fn to_remember(now: &str, is_standby: bool) -> String {
    match now.split_once(' ') {
        Some((system, _)) if is_standby => format!("{system} {ANY_TIMELINE}"),
        _ => now.to_owned(),
    }
}

/// Whether the history called `now` has all of the one called `known`, up to `position`.
pub async fn continues(replication: &mut Replication, known: &str, now: &str, position: Lsn) -> Result<bool> {
    let (Some((old_system, old_timeline)), Some((system, timeline))) = (known.split_once(' '), now.split_once(' '))
    else {
        return Ok(false);
    };
    let timeline = match timeline.parse::<u32>() {
        _ if old_timeline == ANY_TIMELINE => return Ok(system == old_system),
        Ok(timeline @ 2..) if known != now && system == old_system => timeline,
        _ => return Ok(known == now),
    };
    let history = in_time(replication.command(&format!("TIMELINE_HISTORY {timeline}"))).await?;
    let lines = history.get(1).map_or("", String::as_str);
    let left_at =
        lines.lines().find_map(|line| line.strip_prefix(old_timeline)?.strip_prefix('\t')?.split('\t').next());
    Ok(left_at.map(lsn).transpose()?.is_some_and(|left_at| left_at >= position))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_position_far_from_its_last_commit_still_says_that_there_has_been_none_for_long() {
        let last = Commit::new(Lsn(100), 7);
        assert_eq!(Commit::before(position(Lsn(1 << 32), last)), last);
        assert_eq!(Commit::before(position(Lsn(3 << 32), last)), Commit::any_before(Lsn((2 << 32) + 1)));
    }

    #[test]
    fn commits_whose_times_end_alike_are_told_apart_unless_the_position_is_of_an_earlier_release() {
        let [read, twin, other] = [7, 7 + (1 << 32), 8].map(|time_micros| Commit::new(Lsn(100), time_micros));
        let saved = position(Lsn(200), read);
        assert!(Commit::before(saved).is(read) && !Commit::before(saved).is(twin));
        let earlier = Commit::before(Position { digest: None, ..saved });
        assert!(earlier.is(read) && !earlier.is(other));
    }
}
