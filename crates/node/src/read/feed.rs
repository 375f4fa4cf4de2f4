//! Asks for the changes of all this node's subscribers to one arrangement at once.
//!
//! A subscriber takes a ticket when it is ready for more, and each poll serves every ticket that is waiting. So an
//! owner hears once from this node however many subscribers it has, and one that is slow has no queue and holds
//! nobody up: its next ticket simply spans more time. Where subscribers are many, one whose rows have not changed is left
//! asleep, and its ticket moves on without it.
//!
//! A poll need not wait for its tick to commit. The owners answer as soon as they have computed the tick, and the answers
//! are kept here until it has committed. They are thrown away if it doesn't, or if it was reopened.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use repr::{ArrangementId, HashRanges, Time};
use sql::{Error, Result, Scan};
use tokio::sync::oneshot;

use super::Serving;
use super::bundle::{Changed, Polled};
use super::protocol::{Ask, Poll, ScanDigest, Span, Subject};
use super::relay::{Answers, FAN_OUT};
use crate::core::{LocalTopology, Progress};
use crate::deadline::{self, Wait};
use crate::errors::{UNAVAILABLE, unavailable};

/// Ticks that follow each other faster than this share a poll.
const MIN_SPACING: Duration = Duration::from_millis(20);
/// How long the subscribers that a poll has served are given to come back, so that they don't miss the next.
const RETURN_TIME: Duration = Duration::from_millis(5);
/// A poll costs something for each subscriber, so with many they are further apart, and each is woken for more at once.
const SPACING_A_TICKET: Duration = Duration::from_micros(80);
const MAX_SPACING: Duration = Duration::from_millis(100);
/// A subscriber with no changes is told of progress after so long for each ticket, which makes 5,000 such words a second.
const QUIET_TIME_A_TICKET: Duration = Duration::from_micros(200);
/// With the wait for the next tick, that is still a time each second.
const MAX_QUIET_TIME: Duration = Duration::from_millis(400);
const PERIOD_MS_A_MEMBER: u64 = 2;
const LONGEST_PERIOD_MS: u64 = 400;
/// Periods go by the ticks' times, which stand nearly still after clocks are set back.
const LONGEST_SILENCE: Duration = Duration::from_millis(450);

/// The waiting tickets of each arrangement that is being polled. A subscriber has at most one.
#[derive(Default)]
pub struct Feeds(Mutex<HashMap<ArrangementId, Vec<Ticket>>>);

/// What a subscriber follows.
#[derive(Clone)]
pub struct Interest {
    pub arrangement: ArrangementId,
    pub name: String,
    pub scan: Bytes,
    pub digest: ScanDigest,
    pub key_hashes: HashRanges,
}

struct Ticket {
    interest: Arc<Interest>,
    after: Time,
    /// When its subscriber began to wait.
    began: Instant,
    taken: Instant,
    reply: oneshot::Sender<(Span, Polled)>,
}

/// The changes in `span`, unless they are too many to be had at once. There were none between the subscriber's time and the span.
pub struct News {
    pub span: Span,
    pub rows: Option<Changed>,
}

impl News {
    fn of(answer: (Span, Polled), interest: &mut Arc<Interest>, scan: &Scan) -> Result<Self> {
        match answer {
            (span, Polled::Changed(changed)) => Ok(News { span, rows: Some(changed.finish(scan)?) }),
            (span, Polled::Many) => Ok(News { span, rows: None }),
            (span, Polled::Spread) => {
                Arc::make_mut(interest).key_hashes = HashRanges::all();
                Ok(News { span, rows: None })
            }
            (_, Polled::Failed(error)) => Err(error),
            (_, Polled::Unknown) => Err(Error::internal("an owner did not take the scan that it was sent")),
        }
    }
}

impl Serving {
    /// Waits for a committed time later than `after`, and returns what has changed by then. Once one of the
    /// subscriber's keys is spread, its interest is in every key hash.
    pub(super) async fn news(self: &Arc<Self>, interest: &mut Arc<Interest>, scan: &Scan, after: Time) -> Result<News> {
        let (reply, news) = oneshot::channel();
        let feed = || {
            let (serving, arrangement) = (self.clone(), interest.arrangement);
            tokio::spawn(async move {
                // A feed that has panicked must not leave tickets waiting for it.
                if tokio::spawn(serving.clone().feed(arrangement)).await.is_err() {
                    serving.feeds.0.lock().remove(&arrangement);
                }
            });
            Vec::new()
        };
        let ticket =
            Ticket { interest: interest.clone(), after, began: Wait::begin().began, taken: Instant::now(), reply };
        self.feeds.0.lock().entry(interest.arrangement).or_insert_with(feed).push(ticket);
        News::of(self.core.patiently(news).await?.map_err(unavailable)?, interest, scan)
    }

    /// The same for a committed `span`, by a poll of its own.
    pub(super) async fn past_news(&self, interest: &mut Arc<Interest>, scan: &Scan, span: Span) -> Result<News> {
        let (reply, _wanted) = oneshot::channel();
        let (after, began) = (span.oldest(), Wait::begin().began);
        let tickets = [Ticket { interest: interest.clone(), after, began, taken: Instant::now(), reply }];
        let mut answers = self.core.patiently(self.poll_until_answered(&tickets, span.through, &mut None)).await??;
        News::of((span, answers.pop().expect("its ticket is still wanted")), interest, scan)
    }

    /// Serves tickets until there are none.
    async fn feed(self: Arc<Self>, arrangement: ArrangementId) {
        let (mut polled, mut heard) = (Time::MIN, None);
        let mut asked_early = Time::MIN;
        loop {
            let is_due =
                |progress: &Progress| progress.shown > polled || progress.upcoming > Some(polled.max(asked_early));
            let progress = self.core.until(|progress| progress.ticking && is_due(progress)).await;
            let upcoming = progress.upcoming.filter(|_| progress.shown <= polled);
            let through = upcoming.unwrap_or(progress.shown);
            let tickets = {
                let mut feeds = self.feeds.0.lock();
                let waiting = feeds.get_mut(&arrangement).expect("only this task removes its entry");
                waiting.retain(|ticket| !ticket.reply.is_closed());
                if waiting.is_empty() {
                    feeds.remove(&arrangement);
                    return;
                }
                Vec::from_iter(waiting.extract_if(.., |ticket| ticket.after < through))
            };
            let count = tickets.len() as u32;
            let spacing = tokio::time::sleep((SPACING_A_TICKET * count).clamp(MIN_SPACING, MAX_SPACING));
            let answers = if tickets.is_empty() {
                Vec::new()
            } else if upcoming.is_some() {
                asked_early = through;
                let Some(answers) = self.poll_early(&progress, &tickets, through).await else {
                    self.feeds.0.lock().entry(arrangement).or_default().extend(tickets);
                    continue;
                };
                answers
            } else {
                let answers = self.poll_until_answered(&tickets, through, &mut heard).await;
                answers.unwrap_or_else(|error| vec![Polled::Failed(error); tickets.len()])
            };
            let asleep = wake(tickets, answers, through, (QUIET_TIME_A_TICKET * count).min(MAX_QUIET_TIME));
            self.feeds.0.lock().entry(arrangement).or_default().extend(asleep);
            // A tick that is still open may never commit.
            polled = through.min(self.core.progress.borrow().committed).max(polled);
            asked_early = asked_early.max(through);
            tokio::join!(spacing, tokio::time::sleep(RETURN_TIME));
        }
    }

    /// Polls for a tick that is open in `progress`, and gives the answers once it has committed, if they still hold.
    async fn poll_early(&self, progress: &Progress, tickets: &[Ticket], through: Time) -> Option<Vec<Polled>> {
        let local_topology = progress.local_topology.as_ref()?;
        let generation = local_topology.topology.generation;
        let answers = tokio::select! {
            answers = self.poll_for(tickets, local_topology, progress.catalog_version, through) => answers.ok()??,
            () = self.left(generation) => return None,
        };
        let is_current = |progress: &Progress| {
            progress.local_topology.as_ref().is_some_and(|it| it.topology.generation == generation)
        };
        let settled = self.core.until(|progress| progress.committed >= through || !is_current(progress)).await;
        (is_current(&settled) && settled.last_reopened < through).then_some(answers)
    }

    /// `heard` is when all owners last answered, if only to say that they are not ready.
    async fn poll_until_answered(
        &self,
        tickets: &[Ticket],
        through: Time,
        heard: &mut Option<Instant>,
    ) -> Result<Vec<Polled>> {
        let began = tickets.iter().map(|ticket| ticket.began).fold(Instant::now(), Instant::min);
        let mut local_topology = self.core.serving().await?;
        while !tickets.iter().all(|ticket| ticket.reply.is_closed()) {
            let (generation, catalog_version) =
                (local_topology.topology.generation, self.core.progress.borrow().catalog_version);
            let silent_since = heard.map_or(began, |heard| heard.max(began));
            let answers = tokio::select! {
                error = deadline::too_late(silent_since) => return Err(error),
                answers = self.poll_for(tickets, &local_topology, catalog_version, through) => answers,
                () = self.left(generation) => Err(unavailable("nodes have joined or left")),
            };
            if answers.is_ok() {
                *heard = Some(Instant::now());
            }
            match answers {
                Ok(Some(answers)) => return Ok(answers),
                Ok(None) => {}
                Err(error) if error.sqlstate != UNAVAILABLE => return Err(error),
                Err(_) => local_topology = self.core.serving_again(silent_since).await?,
            }
        }
        Ok(Vec::new())
    }

    /// Polls by the scans' digests, and again with the scans that some owner lacks. `tickets` are for one arrangement, and
    /// there is at least one.
    async fn poll_for(
        &self,
        tickets: &[Ticket],
        local_topology: &LocalTopology,
        catalog_version: u64,
        through: Time,
    ) -> Answers {
        let Interest { arrangement, name, .. } = &*tickets[0].interest;
        let generation = local_topology.topology.generation;
        let subject = Subject { generation, catalog_version, arrangement: *arrangement, name: name.clone() };
        let members = 0..local_topology.topology.members.len();
        let ask = |Ticket { interest, after, .. }: &Ticket| Ask {
            digest: interest.digest,
            scan: None,
            key_hashes: interest.key_hashes.clone(),
            after: *after,
        };
        let mut poll = Poll { subject, members, through, asks: tickets.iter().map(ask).collect() };
        let Some(mut answers) = self.poll(local_topology, &poll).await? else { return Ok(None) };

        let unknown = tickets.iter().zip(&mut answers).filter(|(_, answer)| matches!(answer, Polled::Unknown));
        let with_scan = |ticket: &Ticket| Ask { scan: Some(ticket.interest.scan.clone()), ..ask(ticket) };
        let unanswered: Vec<&mut Polled>;
        (poll.asks, unanswered) = unknown.map(|(ticket, answer)| (with_scan(ticket), answer)).unzip();
        if !unanswered.is_empty() {
            let Some(others) = self.poll(local_topology, &poll).await? else { return Ok(None) };
            unanswered.into_iter().zip(others).for_each(|(unknown, answer)| *unknown = answer);
        }
        Ok(Some(answers))
    }
}

/// Gives subscribers their answers. Returns the tickets of those that have no changes, and have not yet waited for `quiet_time`.
fn wake(tickets: Vec<Ticket>, answers: Vec<Polled>, through: Time, quiet_time: Duration) -> Vec<Ticket> {
    let now = Instant::now();
    let mut asleep = Vec::new();
    for (ticket, answer) in tickets.into_iter().zip(answers) {
        let is_unchanged = matches!(&answer, Polled::Changed(changed) if changed.is_empty());
        if is_unchanged && now < ticket.taken + quiet_time {
            asleep.push(Ticket { after: through, ..ticket });
        } else {
            _ = ticket.reply.send((Span::changes(ticket.after, through), answer));
        }
    }
    asleep
}

/// Whether subscribers are shown the tick at `time`. In a large cluster a poll costs much, so they are shown only the
/// first tick in each period. Every node picks the same ones, which lets relays pass their polls on together.
pub fn is_shown(previous: Time, time: Time, members: usize, since_last: Duration) -> bool {
    let period_ms = (PERIOD_MS_A_MEMBER * members as u64).min(LONGEST_PERIOD_MS);
    members <= FAN_OUT || previous.0 / period_ms != time.0 / period_ms || since_last >= LONGEST_SILENCE
}
