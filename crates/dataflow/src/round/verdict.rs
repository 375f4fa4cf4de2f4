//! Decides a tick's conditional writes, once stage zero has brought them to their owners.
//!
//! Each owner resolves its own. One more exchange then takes the edits' answers to their senders, and tells every worker
//! which inserts any owner has refused. Only then do the tables change, so an insert takes effect on all owners or on none.
//! If no insert has several rows, they change first, and are synced during the exchange. A tick without conditional writes has none.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use repr::{ArrangementId, WorkerId};

use super::shuffle::{Links, Shuffle, Target};
use super::stage::Landing;
use super::{CLOSING_STAGE, Members, Progress, StageSummary};
use crate::conditional::{Editor, Outcomes, WriteId};
use crate::fault::{Fault, Result};
use crate::part::Part;
use crate::reduce::conditional::{Resolution, Resolved, Table};
use crate::saved::SpineId;
use crate::shards::Arrangements;

/// Names the exchange. No stage of a plan has this number.
const VERDICT_STAGE: u16 = CLOSING_STAGE - 1;
/// Bounds the size of a message.
const ANSWERS_A_MESSAGE: usize = 128;

pub(super) struct Verdict {
    resolving: Vec<Resolution>,
    resolved: Vec<Resolved>,
    exchange: Exchange,
    has_landed: bool,
}

enum Exchange {
    NotBegun,
    UnderWay(Box<Shuffle>),
    Over(Outcomes),
}

impl Verdict {
    /// Takes from `landing` all the writes to those tables that have conditional ones.
    pub fn new(
        landing: &mut Landing,
        editor: Option<&Arc<dyn Editor>>,
        members: &Members,
        arrangements: &Arrangements,
    ) -> Verdict {
        let is_conditional = |(id, part): &&Target| arrangements[*id].program.takes_conditionally(*part);
        let tables = BTreeSet::from_iter(landing.merge_buffers.keys().filter(is_conditional).map(|(id, _)| *id));
        let resolution = |id: ArrangementId| {
            let table =
                Table { id, stored: arrangements[id].snapshot(Part::ROWS), span: members.span(id, arrangements)? };
            let arrived = landing.merge_buffers.extract_if(.., |(of, _), _| *of == id);
            let arrived = arrived.map(|((_, part), batches)| (part, batches)).collect();
            Some(Resolution::new(table, arrived, landing.stage_summary.aliases.clone(), editor.cloned()))
        };
        let resolving = tables.into_iter().filter_map(resolution).collect();
        Verdict { resolving, resolved: Vec::new(), exchange: Exchange::NotBegun, has_landed: false }
    }

    pub fn has_landed(&self) -> bool {
        self.has_landed
    }

    /// Does a step towards adding the tables' changes to their spines and to `landing`. Says whether anything moved.
    pub fn land(
        &mut self,
        landing: &mut Landing,
        members: &Members,
        arrangements: &mut Arrangements,
        links: &mut Links,
    ) -> Result<bool> {
        if let Some(resolution) = self.resolving.last_mut() {
            if resolution.is_blocked() {
                return Ok(false);
            }
            if let Some(resolved) = resolution.step()? {
                self.resolving.pop();
                self.resolved.push(resolved);
            }
            return Ok(true);
        }
        if landing.stage_summary.has_insert_of_several_rows && !matches!(self.exchange, Exchange::Over(_)) {
            return self.step_exchange(members, links);
        }
        for resolved in self.resolved.iter().filter(|resolved| !resolved.changes.is_empty()) {
            landing.tables.push((SpineId::new(resolved.table(), Part::ROWS), resolved.changes.clone()));
            arrangements[resolved.table()].push(Part::ROWS, resolved.changes.clone());
        }
        self.has_landed = true;
        Ok(true)
    }

    /// Does a step of what is left of the exchange, once it has landed.
    pub fn finish(&mut self, members: &Members, links: &mut Links) -> Result<Progress<Outcomes>> {
        assert!(self.resolving.is_empty(), "an insert of one row is decided by its owner alone");
        if let Exchange::Over(outcomes) = &mut self.exchange {
            return Ok(Progress::Done(std::mem::take(outcomes)));
        }
        Ok(if self.step_exchange(members, links)? { Progress::Moved } else { Progress::Blocked })
    }

    fn step_exchange(&mut self, members: &Members, links: &mut Links) -> Result<bool> {
        match &mut self.exchange {
            Exchange::NotBegun => self.exchange = Exchange::UnderWay(Box::new(self.tell(members, links))),
            Exchange::UnderWay(shuffle) if !shuffle.is_done() => return shuffle.pump(links),
            Exchange::UnderWay(shuffle) => {
                let outcomes = heard(shuffle)?;
                let refused = BTreeSet::from_iter(outcomes.refusals.keys().copied());
                let mistaken = self.resolved.extract_if(.., |resolved| resolved.has_applied_any(&refused));
                self.resolving.extend(mistaken.map(|resolved| resolved.without(refused.clone())));
                self.exchange = Exchange::Over(outcomes);
            }
            Exchange::Over(_) => unreachable!("the exchange is over"),
        }
        Ok(true)
    }

    /// The exchange, with all that this worker has to say.
    fn tell(&mut self, members: &Members, links: &Links) -> Shuffle {
        let mut stage_summary = StageSummary::default();
        let mut by_sender = BTreeMap::<WorkerId, Vec<_>>::new();
        for resolved in &mut self.resolved {
            stage_summary.merge(StageSummary { refusals: resolved.refusals.clone(), ..StageSummary::default() });
            for (sender, id, answer) in resolved.answers.drain(..) {
                by_sender.entry(sender).or_default().push((id, answer));
            }
        }
        let mut shuffle = Shuffle::new(members.round, VERDICT_STAGE, Arc::default(), stage_summary, links);
        for (sender, answers) in by_sender {
            for answers in answers.chunks(ANSWERS_A_MESSAGE) {
                shuffle.send_to(sender, postcard::to_stdvec(answers).expect("answers are plain data").into(), links);
            }
        }
        shuffle.close();
        shuffle
    }
}

fn heard(shuffle: &mut Shuffle) -> Result<Outcomes> {
    let mut answers = BTreeMap::new();
    for message in shuffle.messages.drain(..) {
        let some = postcard::from_bytes::<Vec<(WriteId, Vec<u8>)>>(&message);
        answers.extend(some.map_err(|error| Fault(format!("a peer's answers are damaged: {error}")))?);
    }
    Ok(Outcomes { answers, refusals: std::mem::take(&mut shuffle.stage_summary.refusals) })
}
