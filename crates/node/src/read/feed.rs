//! Asks for the changes of all this node's subscribers to one arrangement at once.
//!
//! A subscriber takes a ticket when it is ready for more, and each poll serves every ticket that is waiting. So an
//! owner hears once from this node however many subscribers it has, and one that is slow has no queue and holds
//! nobody up: its next ticket simply spans more time.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use arrow::array::RecordBatch;
use bytes::Bytes;
use dataflow::ArrangementId;
use exchange::Address;
use futures::future::try_join_all;
use parking_lot::Mutex;
use sql::{Error, Result};
use tokio::sync::oneshot;
use trace::{Generation, PlaceSet, Time};

use super::gather::{OWNER_TIMEOUT, by_owner, only};
use super::protocol::{POLL, Poll, Polled, Target};
use crate::core::Core;
use crate::errors::{UNAVAILABLE, unavailable};

/// Polls are spaced by this much for each member, which bounds the rate of requests that a node sends and answers.
const SPACING_PER_MEMBER: Duration = Duration::from_micros(2500);
const LONGEST_SPACING: Duration = Duration::from_millis(600);

/// The waiting tickets of each arrangement that is being polled. A subscriber has at most one.
#[derive(Default)]
pub struct Feeds(Mutex<HashMap<ArrangementId, Vec<Ticket>>>);

/// What a subscriber follows.
pub struct Interest {
    pub arrangement: ArrangementId,
    pub name: String,
    pub scan: Bytes,
    pub places: PlaceSet,
}

struct Ticket {
    interest: Arc<Interest>,
    after: Time,
    reply: oneshot::Sender<Result<News>>,
}

/// The net changes up to `through`, unless they are too many to be had at once.
pub struct News {
    pub through: Time,
    pub rows: Option<Vec<RecordBatch>>,
}

type Selected = Result<Option<Vec<RecordBatch>>>;

impl Core {
    /// Waits for a committed time later than `after`, and returns what has changed by then.
    pub(super) async fn news(self: &Arc<Self>, interest: &Arc<Interest>, after: Time) -> Result<News> {
        let (reply, news) = oneshot::channel();
        let feed = || {
            tokio::spawn(self.clone().feed(interest.arrangement));
            Vec::new()
        };
        let ticket = Ticket { interest: interest.clone(), after, reply };
        self.feeds.0.lock().entry(interest.arrangement).or_insert_with(feed).push(ticket);
        self.patiently(news).await?.map_err(unavailable)?
    }

    /// Serves tickets until there are none.
    async fn feed(self: Arc<Self>, arrangement: ArrangementId) {
        let mut polled = Time::MIN;
        loop {
            let progress = self.until(|progress| progress.ticking && progress.committed > polled).await;
            polled = progress.committed;
            let tickets = {
                let mut feeds = self.feeds.0.lock();
                let waiting = feeds.get_mut(&arrangement).expect("only this task removes its entry");
                waiting.retain(|ticket| !ticket.reply.is_closed());
                if waiting.is_empty() {
                    feeds.remove(&arrangement);
                    return;
                }
                Vec::from_iter(waiting.extract_if(.., |ticket| ticket.after < polled))
            };
            let members = progress.seat.map_or(1, |seat| seat.era.members.len()) as u32;
            let spacing = tokio::time::sleep((SPACING_PER_MEMBER * members).min(LONGEST_SPACING));
            if !tickets.is_empty() {
                let selected = self.poll_until_answered(&tickets, polled).await;
                let selected = selected.unwrap_or_else(|error| vec![Err(error); tickets.len()]);
                for (ticket, rows) in tickets.into_iter().zip(selected) {
                    _ = ticket.reply.send(rows.map(|rows| News { through: polled, rows }));
                }
            }
            spacing.await;
        }
    }

    async fn poll_until_answered(&self, tickets: &[Ticket], through: Time) -> Result<Vec<Selected>> {
        let mut era = self.serving().await?.era;
        let mut failing_since = None;
        loop {
            let errors = only(dataflow::error_place());
            let places = tickets.iter().fold(errors, |places, ticket| places.union(&ticket.interest.places));
            let poll = |(owner, places)| self.poll_owner(era.generation, owner, places, tickets, through);
            let answers = tokio::select! {
                answers = try_join_all(by_owner(&era, &places).into_iter().map(poll)) => answers,
                () = self.left(era.generation) => Err(unavailable("nodes have joined or left")),
            };
            match answers {
                Ok(answers) => return Ok(combine(tickets.len(), answers.into_iter().flatten())),
                Err(error) if error.sqlstate != UNAVAILABLE => return Err(error),
                Err(_) => era = self.serving_again(*failing_since.get_or_insert_with(Instant::now)).await?.era,
            }
        }
    }

    /// One owner's answers, each with its ticket's position.
    async fn poll_owner(
        &self,
        generation: Generation,
        owner: Address,
        places: PlaceSet,
        tickets: &[Ticket],
        through: Time,
    ) -> Result<Vec<(Vec<usize>, Polled)>> {
        let mut alike = HashMap::<(Bytes, Time), Vec<usize>>::new();
        for (position, Ticket { interest, after, .. }) in tickets.iter().enumerate() {
            if !interest.places.intersection(&places).is_empty() {
                alike.entry((interest.scan.clone(), *after)).or_default().push(position);
            }
        }
        let (scans, positions): (Vec<_>, Vec<_>) = alike.into_iter().unzip();
        let Interest { arrangement, name, .. } = &*tickets[0].interest;
        let catalog_version = self.progress.borrow().catalog_version;
        let target = Target { generation, catalog_version, arrangement: *arrangement, name: name.clone(), places };
        let poll = Poll { target, through, scans };
        loop {
            match self.network.call(&owner, POLL, &poll, OWNER_TIMEOUT).await.map_err(unavailable)?? {
                Some(answers) if answers.len() == positions.len() => {
                    return Ok(positions.into_iter().zip(answers).collect());
                }
                Some(_) => return Err(Error::internal(format!("{owner} answered a poll only in part"))),
                None if tickets.iter().all(|ticket| ticket.reply.is_closed()) => {
                    return Err(Error::internal("nobody waits"));
                }
                None => {}
            }
        }
    }
}

/// Each ticket's rows from all owners.
fn combine(tickets: usize, answers: impl Iterator<Item = (Vec<usize>, Polled)>) -> Vec<Selected> {
    let mut selected = vec![Ok(Some(Vec::new())); tickets];
    for (positions, answer) in answers {
        let answer = match answer {
            Polled::Unchanged => continue,
            Polled::Changed(rows) => rows.unpack().map(Some),
            Polled::Many => Ok(None),
            Polled::Failed(error) => Err(error),
        };
        for position in positions {
            match (&mut selected[position], &answer) {
                (Ok(Some(so_far)), Ok(Some(rows))) => so_far.push(rows.clone()),
                (Err(_), _) | (Ok(None), Ok(_)) => {}
                (other, Ok(None)) => *other = Ok(None),
                (other, Err(error)) => *other = Err(error.clone()),
            }
        }
    }
    selected
}
