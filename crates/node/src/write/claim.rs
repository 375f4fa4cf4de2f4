//! The right of one stream to write as a producer.
//!
//! Every member sees a claim in one tick, and older streams seal nothing in that tick or later. So the producer's record is
//! final once the tick before has committed, and the new stream reads it then. Its batches may go into any later tick of the same
//! generation, since none of those commits unless the claim's does. After a failure that spares it the wait for the longest ticks.
//!
//! If the claim's tick is discarded, some members may never have seen it. The stream's batches then wait while it is made again,
//! and go on only if the record is still the same. Nothing is answered before a claim is *settled*, which is when its tick commits.

use std::sync::Arc;

use repr::{Generation, Time};
use sql::{Error, Result};
use tokio::sync::{oneshot, watch};

use super::Ingest;
use super::broadcasts::{Asked, BroadcastCommand, Number, Purpose};
use super::saved::Saved;
use crate::errors::unavailable;

pub struct Claim {
    pub producer: Arc<str>,
    pub purpose: Purpose,
    /// Why the stream is over, once it is.
    ended: watch::Sender<Option<Error>>,
    standing: watch::Sender<Standing>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Standing {
    Requested,
    /// It is in a tick of this generation, and its stream knows the record as of the tick before.
    Open(Generation),
    Settled,
}

impl Claim {
    fn new(producer: &str, purpose: Purpose) -> Arc<Self> {
        let (ended, standing) = (watch::Sender::new(None), watch::Sender::new(Standing::Requested));
        Arc::new(Self { producer: producer.into(), purpose, ended, standing })
    }

    pub fn check(&self) -> Result<()> {
        self.ended.borrow().clone().map_or(Ok(()), Err)
    }

    pub fn end(&self, why: Error) {
        self.ended.send_modify(|ended| _ = ended.get_or_insert(why));
    }

    /// Completes with the reason.
    pub fn until_ended(&self) -> impl Future<Output = Error> + use<> {
        let mut ended = self.ended.subscribe();
        async move {
            let why = ended.wait_for(Option::is_some).await.ok().and_then(|why| why.clone());
            why.unwrap_or_else(|| unavailable("the stream is closed"))
        }
    }

    /// Whether its batches may go into the ticks of `generation`, unless it has ended.
    pub fn stands_in(&self, generation: Generation) -> bool {
        [Standing::Settled, Standing::Open(generation)].contains(&self.standing.borrow())
    }

    /// Fails if it ends first.
    pub async fn until_settled(&self) -> Result<()> {
        let mut standing = self.standing.subscribe();
        tokio::select! {
            biased;
            () = async { _ = standing.wait_for(|standing| *standing == Standing::Settled).await } => Ok(()),
            why = self.until_ended() => Err(why),
        }
    }
}

/// A stream's own claim. Once this is dropped the claim is not made again, or it could end the stream that came after.
pub struct OwnClaim(Arc<Claim>);

impl std::ops::Deref for OwnClaim {
    type Target = Arc<Claim>;

    fn deref(&self) -> &Arc<Claim> {
        &self.0
    }
}

impl Drop for OwnClaim {
    fn drop(&mut self) {
        if *self.standing.borrow() != Standing::Settled {
            self.end(unavailable("the stream is closed"));
        }
    }
}

/// A claim's place in a tick.
struct Stake {
    generation: Generation,
    /// As the older streams left it, if the tick commits.
    record: Vec<Saved>,
    /// Closes if the tick is discarded.
    committed: oneshot::Receiver<Result<()>>,
}

impl Ingest {
    /// Ends the older streams of the producer `name`, and gives its record as they left it. By then this node has seen every
    /// commit that came before the call.
    pub(super) async fn claim(self: &Arc<Self>, name: &str, purpose: Purpose) -> Result<(OwnClaim, Vec<Saved>)> {
        let claim = OwnClaim(Claim::new(name, purpose));
        let stake = self.core.patiently(self.stake(&claim)).await??;
        claim.standing.send_replace(Standing::Open(stake.generation));
        let (ingest, settling, record) = (self.clone(), claim.clone(), stake.record.clone());
        tokio::spawn(async move {
            if let Err(why) = ingest.core.patiently(ingest.settle(&settling, stake)).await.flatten() {
                settling.end(why);
            }
        });
        Ok((claim, record))
    }

    /// Asks in each generation, until one puts the claim into a tick.
    async fn stake(&self, claim: &Arc<Claim>) -> Result<Stake> {
        loop {
            // Not until it ticks, so that the claim can be in its first tick.
            self.core.until(|progress| progress.local_topology.is_some()).await;
            claim.check()?;
            let (opened_after, previous) = oneshot::channel::<Time>();
            let broadcast = |Number { number, .. }| BroadcastCommand::Claim {
                number,
                producer: claim.producer.to_string(),
                purpose: claim.purpose,
            };
            let asked = Asked::Claim { claim: claim.clone(), opened_after };
            let Some((Number { generation, .. }, committed)) = self.broadcast(asked, broadcast).await else { continue };
            let Ok(previous) = previous.await else { continue };
            let time = self.core.until(|progress| progress.committed >= previous).await.committed;
            let record = self.serving.saved_batches_at(&claim.producer, time).await?;
            return Ok(Stake { generation, record, committed });
        }
    }

    async fn settle(&self, claim: &Arc<Claim>, mut stake: Stake) -> Result<()> {
        while stake.committed.await.is_err() {
            let again = self.stake(claim).await?;
            if again.record != stake.record {
                return Err(unavailable("a failure let an older stream of this producer go on"));
            }
            stake = again;
            claim.standing.send_replace(Standing::Open(stake.generation));
            self.core.control.wake();
        }
        claim.standing.send_replace(Standing::Settled);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use control::{NodeId, Open, Pressure};
    use dataflow::WriteId;
    use sql::Catalog;

    use super::super::admission::{Admission, Quota};
    use super::super::queued::{Author, Write};
    use super::*;

    const ME: NodeId = NodeId(0);

    fn batch_of(claim: &Arc<Claim>) -> (Write, oneshot::Receiver<Result<Time>>) {
        let (reply, outcome) = oneshot::channel();
        let write = Write {
            parts: Vec::new(),
            updates: 0,
            inserts: true,
            size_bytes: 0,
            logged_bytes: 0,
            is_small: true,
            author: Author::Producer {
                claim: claim.clone(),
                batch: Some((1, crate::write::saved::Hashes::lone(7))),
                forgets: Vec::new(),
            },
            permission: Arc::new(|_| Ok(())),
            began: Instant::now(),
            unanswered: None,
            arrived: Instant::now(),
            was_passed_over: false,
            reply,
            reservation: None,
            id: WriteId(0),
            turn: None,
            booking: None,
            stage: None,
            retracted: Vec::new(),
        };
        (write, outcome)
    }

    /// Opens the tick `time`, which carries `claim` if there is one. Says whether a batch went into it.
    fn seals(admission: &mut Admission, time: u64, claim: Option<&Arc<Claim>>) -> bool {
        let order = claim.map(|claim| {
            let asked = Asked::Claim { claim: claim.clone(), opened_after: oneshot::channel().0 };
            let (Number { number, .. }, _) = admission.ask(asked).unwrap();
            let claim = BroadcastCommand::Claim { number, producer: "p".into(), purpose: Purpose::TakeOver };
            control::BroadcastCommand { from: ME, bytes: claim.encode() }
        });
        let tick =
            Open { time: Time(time), previous: Time(time - 1), is_on_beat: true, broadcasts: Vec::from_iter(order) };
        let quota = Quota {
            updates: 10,
            pressure: Pressure::default(),
            workers: 1,
            copies: 1,
            members: 1,
            retracting_bytes: u64::MAX,
        };
        !admission.open(&tick, None, quota, &Catalog::default(), true).inputs.is_empty()
    }

    #[test]
    fn a_batch_whose_claim_was_discarded_waits_until_the_record_has_been_read_again() {
        let (mut admission, claim) = (Admission::new("a"), Claim::new("p", Purpose::TakeOver));
        let (write, mut outcome) = batch_of(&claim);
        admission.enter(Generation(1), ME, false);
        assert!(!seals(&mut admission, 1, Some(&claim)));
        claim.standing.send_replace(Standing::Open(Generation(1)));
        admission.submit(write);
        assert!(seals(&mut admission, 2, None));

        admission.enter(Generation(2), ME, false);
        assert!(!seals(&mut admission, 3, None));
        assert!(!seals(&mut admission, 4, Some(&claim)));
        claim.standing.send_replace(Standing::Open(Generation(2)));
        assert!(seals(&mut admission, 5, None));
        admission.commit(Time(5));
        assert_eq!(outcome.try_recv().unwrap().unwrap(), Time(5));
    }
}
