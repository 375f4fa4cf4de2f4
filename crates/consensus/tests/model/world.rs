//! Raft on disks that go back in time, small enough to search.
//!
//! Every log is a path in one tree of entries, so a node's log is named by its last entry. There is no network: a
//! node that is slow, paused or cut off is one that the search does not pick. Whatever concerns a node is kept in
//! that node, so sorting the nodes makes worlds equal that differ only in their names.

use consensus::quorum::{self, Warmth};

pub const MAX_ENTRIES: usize = 8;
pub const MAX_BALLOTS: usize = 6;

/// An index into [`World::entries`], which are in the order of their writing.
type EntryId = u8;
/// Each is used once, as the nonce in the real one makes sure. The first leader's is 0.
type Ballot = u8;

/// A clause of the rule to leave out, to show that the search would notice.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    MajorityElects,
    MajorityConfirms,
    OneAnswerFewer,
    MachinesAreIgnored,
    AnOldEntryWarms,
    AnUnconfirmedEntryWarms,
    AnswersNeverExpire,
    OnlyNewVotersCount,
    LeaversForget,
    LearnersCompareWholeLogs,
}

#[derive(Clone, Copy, Debug)]
pub struct Setup {
    /// A letter for each node.
    pub machines: &'static str,
    /// How many of those vote at first.
    pub voters: usize,
    pub bad_disks: usize,
    pub elections: u8,
    pub writes: u8,
    pub changes_voters: bool,
    /// These multiply the worlds, and a restart by itself only makes answers count for less.
    pub has_restarts_and_strays: bool,
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Role {
    #[default]
    Follower,
    Candidate,
    Leader,
}

/// An answer that a candidate or a leader is counting in its current round.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Answer {
    warmth: Warmth,
    /// The node's disk has gone bad since, or was bad and not yet made good when it answered.
    may_be_forgotten: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Node {
    /// Named only if it is shared, so that nodes on machines of their own are alike.
    shared_machine: Option<u8>,
    ballot: Ballot,
    /// `None` is an empty log.
    last: Option<EntryId>,
    role: Role,
    /// While it is cold, the first entry that was written after it started.
    cold_until: Option<EntryId>,
    /// Only the search knows this.
    has_bad_disk: bool,
    answers: [Option<Answer>; MAX_BALLOTS],
    /// For each entry, whether this node is one of its old voters and one of its new.
    votes_at: [[bool; 2]; MAX_ENTRIES],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Entry {
    parent: Option<EntryId>,
    ballot: Ballot,
    is_confirmed: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct World {
    nodes: Vec<Node>,
    entries: Vec<Entry>,
    used_ballots: [bool; MAX_BALLOTS],
}

#[derive(Clone, Copy, Debug)]
pub enum Step {
    Stand {
        node: usize,
        ballot: Ballot,
    },
    /// A candidate asks for a vote, or a leader sends its log.
    Ask {
        asker: usize,
        node: usize,
    },
    /// An append arrives in part, or long after it was sent.
    Stray {
        node: usize,
        through: EntryId,
    },
    /// The bits of `toggled` are the nodes that join or leave the voters.
    Write {
        leader: usize,
        toggled: u16,
    },
    Restart {
        node: usize,
    },
    /// To any log at all, which covers every moment of its past.
    GoBack {
        node: usize,
        last: Option<EntryId>,
    },
    /// The node is warm, and the answers that it may have forgotten expire. Its disk leaves the budget.
    Repair {
        node: usize,
    },
}

#[derive(Debug, PartialEq, Eq)]
pub enum Violation {
    /// Two confirmed entries are not in one log, or a node that lacks one could be elected.
    Lost,
    /// After a loss of power nobody could be elected, even with every voter started.
    Stuck,
}

impl Node {
    fn warmth(&self) -> Warmth {
        if self.cold_until.is_some() { Warmth::Cold } else { Warmth::Warm }
    }
}

impl World {
    /// Node 0 leads, all are warm, and one entry is confirmed.
    pub fn new(setup: &Setup) -> Self {
        let mut nodes = Vec::new();
        for (position, machine) in setup.machines.bytes().enumerate() {
            let is_shared = setup.machines.bytes().filter(|other| *other == machine).count() > 1;
            let mut node = Node { shared_machine: is_shared.then_some(machine), ..Node::default() };
            if position < setup.voters {
                node.last = Some(0);
                node.votes_at[0] = [true; 2];
            }
            nodes.push(node);
        }
        nodes[0].role = Role::Leader;
        let entries = vec![Entry { parent: None, ballot: 0, is_confirmed: true }];
        Self { nodes, entries, used_ballots: std::array::from_fn(|ballot| ballot == 0) }
    }

    /// Every step that might be possible. [`Self::after`] decides.
    pub fn steps(&self, setup: &Setup) -> Vec<Step> {
        let entries = || 0..self.entries.len() as EntryId;
        let mut steps = Vec::new();
        for (node, state) in self.nodes.iter().enumerate() {
            steps.extend((state.ballot + 1..=setup.elections).map(|ballot| Step::Stand { node, ballot }));
            if state.role != Role::Follower {
                steps.extend((0..self.nodes.len()).map(|other| Step::Ask { asker: node, node: other }));
            }
            if state.role == Role::Leader {
                let changes = if setup.changes_voters { 1 << self.nodes.len() } else { 1 };
                let small_changes = (0..changes).filter(|toggled: &u16| toggled.count_ones() <= 2);
                steps.extend(small_changes.map(|toggled| Step::Write { leader: node, toggled }));
            }
            if setup.has_restarts_and_strays {
                steps.push(Step::Restart { node });
                steps.extend(entries().map(|through| Step::Stray { node, through }));
            }
            steps.extend(entries().map(Some).chain([None]).map(|last| Step::GoBack { node, last }));
            steps.push(Step::Repair { node });
        }
        steps
    }

    /// The world after the step, if the protocol and the budget allow it.
    pub fn after(&self, setup: &Setup, step: Step) -> Option<Self> {
        let mut next = self.clone();
        match step {
            Step::Stand { node, ballot } => next.stand(setup, node, ballot)?,
            Step::Ask { asker, node } => next.ask(setup, asker, node)?,
            Step::Stray { node, through } => next.stray(node, through)?,
            Step::Write { leader, toggled } => next.write(setup, leader, toggled)?,
            Step::Restart { node } => next.restart(node),
            Step::GoBack { node, last } => next.go_back(setup, node, last)?,
            Step::Repair { node } => next.repair(setup, node)?,
        }
        next.tidy(setup);
        Some(next)
    }

    pub fn sort_nodes(&mut self) {
        self.nodes.sort_unstable();
    }

    fn stand(&mut self, setup: &Setup, node: usize, ballot: Ballot) -> Option<()> {
        require(self.may_stand(&self.nodes[node]) && !self.used_ballots[usize::from(ballot)])?;
        self.used_ballots[usize::from(ballot)] = true;
        self.nodes[node].ballot = ballot;
        self.nodes[node].role = Role::Candidate;
        self.ask(setup, node, node)
    }

    fn ask(&mut self, setup: &Setup, asker: usize, node: usize) -> Option<()> {
        let Node { ballot, last, role, .. } = self.nodes[asker];
        let last = last?;
        require(self.nodes[node].ballot <= ballot)?;
        if role == Role::Leader {
            require(self.entry(last).ballot == ballot)?;
            self.nodes[node].last = Some(last);
        } else {
            require(self.would_grant(setup, &self.nodes[node], Some(last)))?;
        }
        let asked = &mut self.nodes[node];
        asked.ballot = ballot;
        if node != asker {
            asked.role = Role::Follower;
        }
        let may_be_forgotten = asked.has_bad_disk && asked.warmth() == Warmth::Cold;
        asked.answers[usize::from(ballot)] = Some(Answer { warmth: asked.warmth(), may_be_forgotten });

        if self.is_quorum(setup, role, last, |voter| Some(voter.answers[usize::from(ballot)]?.warmth)) {
            self.entries[usize::from(last)].is_confirmed |= role == Role::Leader;
            self.nodes[asker].role = Role::Leader;
            self.end_round(ballot);
        }
        Some(())
    }

    fn stray(&mut self, node: usize, through: EntryId) -> Option<()> {
        let ballot = self.entry(through).ballot;
        require(self.nodes[node].ballot <= ballot && !self.holds(self.nodes[node].last, through))?;
        self.nodes[node] = Node { ballot, last: Some(through), role: Role::Follower, ..self.nodes[node] };
        Some(())
    }

    /// As in `VoterSet::next`: the voters stay as they are until the leader has confirmed an entry with them.
    fn write(&mut self, setup: &Setup, leader: usize, toggled: u16) -> Option<()> {
        let Node { ballot, last, .. } = self.nodes[leader];
        let parent = usize::from(last?);
        let id = self.entries.len();
        require(id <= usize::from(setup.writes))?;
        let is_settled = self.entry(last?).ballot == ballot
            && self.path(last).take_while(|it| self.has_same_voters(*it, last)).any(|it| {
                let entry = self.entry(it);
                entry.is_confirmed && entry.ballot == ballot
            });
        let is_joint = self.nodes.iter().any(|node| node.votes_at[parent][0] != node.votes_at[parent][1]);
        let may_change = is_settled && (!is_joint || setup.flaw == Some(Flaw::OnlyNewVotersCount));
        require(toggled == 0 || (may_change && toggled >> leader & 1 == 0))?;
        for (position, node) in self.nodes.iter_mut().enumerate() {
            let [old, new] = node.votes_at[parent];
            node.votes_at[id] = [if is_settled { new } else { old }, new ^ (toggled >> position & 1 == 1)];
        }
        // Fewer voters than this have a smaller budget.
        require(toggled == 0 || self.nodes.iter().filter(|node| node.votes_at[id][1]).count() >= 2 * setup.bad_disks)?;
        self.entries.push(Entry { parent: last, ballot, is_confirmed: false });
        self.nodes[leader].last = Some(id as EntryId);
        self.end_round(ballot);
        Some(())
    }

    fn restart(&mut self, node: usize) {
        self.nodes[node].role = Role::Follower;
        self.nodes[node].cold_until = Some(self.entries.len() as EntryId);
    }

    fn go_back(&mut self, setup: &Setup, node: usize, last: Option<EntryId>) -> Option<()> {
        let has_left = !self.nodes[node].votes_at[usize::from(self.last_confirmed())].contains(&true);
        let is_free = setup.flaw == Some(Flaw::LeaversForget) && has_left && last.is_none();
        self.restart(node);
        self.nodes[node].ballot = last.map_or(0, |last| self.entry(last).ballot);
        let state = &mut self.nodes[node];
        state.last = last;
        state.has_bad_disk |= !is_free;
        state.answers.iter_mut().flatten().for_each(|answer| answer.may_be_forgotten = true);

        let bad = self.machines().zip(&self.nodes).filter(|(_, node)| node.has_bad_disk).map(|(machine, _)| machine);
        let mut bad = Vec::from_iter(bad);
        bad.sort_unstable();
        bad.dedup();
        require(bad.len() <= setup.bad_disks && self.a_good_disk_is_up_to_date(setup))
    }

    /// Where a majority can be on bad disks, a voter that has missed an election or a write counts as bad too.
    fn a_good_disk_is_up_to_date(&self, setup: &Setup) -> bool {
        let voters = self.machines().zip(&self.nodes).filter(|(_, node)| node.votes_at[0][1]);
        let machines = Vec::from_iter(voters.map(|(machine, _)| machine));
        let leaders = self.nodes.iter().filter(|node| node.role == Role::Leader).map(|node| node.ballot);
        let ballot = leaders.chain(self.entries.iter().map(|entry| entry.ballot)).max();
        let is_up_to_date = |node: &Node| Some(node.ballot) >= ballot && self.holds(node.last, self.last_confirmed());
        // With two machines every quorum includes both, so neither can miss anything.
        setup.bad_disks < 2
            || !quorum::majority_is_at_risk(&machines, setup.bad_disks)
            || self.nodes.iter().any(|node| !node.has_bad_disk && is_up_to_date(node))
    }

    fn repair(&mut self, setup: &Setup, node: usize) -> Option<()> {
        let node = &mut self.nodes[node];
        require(node.has_bad_disk && node.warmth() == Warmth::Warm)?;
        node.has_bad_disk = false;
        for answer in node.answers.iter_mut().filter(|_| setup.flaw != Some(Flaw::AnswersNeverExpire)) {
            answer.take_if(|answer| answer.may_be_forgotten);
        }
        Some(())
    }

    /// Warms every node as early as it may be, which only helps a fault, and drops answers that nobody counts.
    fn tidy(&mut self, setup: &Setup) {
        for node in 0..self.nodes.len() {
            let Some(first_new) = self.nodes[node].cold_until else { continue };
            let warms = |id: EntryId| {
                (id >= first_new || setup.flaw == Some(Flaw::AnOldEntryWarms))
                    && (self.entry(id).is_confirmed || setup.flaw == Some(Flaw::AnUnconfirmedEntryWarms))
            };
            if self.path(self.nodes[node].last).any(warms) {
                self.nodes[node].cold_until = None;
            }
        }
        for ballot in 0..=setup.elections {
            if !self.nodes.iter().any(|node| node.role != Role::Follower && node.ballot == ballot) {
                self.end_round(ballot);
            }
        }
    }

    fn end_round(&mut self, ballot: Ballot) {
        self.nodes.iter_mut().for_each(|node| node.answers[usize::from(ballot)] = None);
    }

    /// Looks one election ahead, since whoever could win now could go on to overwrite every other log.
    pub fn violation(&self, setup: &Setup) -> Option<Violation> {
        let latest = self.last_confirmed();
        let could_win = |candidate: &Node, answer: &dyn Fn(&Node) -> Option<Warmth>| {
            let grant = |voter: &Node| answer(voter).filter(|_| self.would_grant(setup, voter, candidate.last));
            self.may_stand(candidate)
                && candidate.last.is_some_and(|at| self.is_quorum(setup, Role::Candidate, at, grant))
        };
        let has_forked = self.confirmed().any(|id| !self.holds(Some(latest), id));
        let mut lacking = self.nodes.iter().filter(|node| !self.holds(node.last, latest));
        if has_forked || lacking.any(|node| could_win(node, &|voter| Some(voter.warmth()))) {
            return Some(Violation::Lost);
        }
        // A node that has left the voters may have been thrown away.
        let later = (latest..self.entries.len() as EntryId).filter(|id| self.holds(Some(*id), latest));
        let is_started = |node: &Node| later.clone().any(|id| node.votes_at[usize::from(id)].contains(&true));
        let after_power_loss = |voter: &Node| is_started(voter).then_some(Warmth::Cold);
        let recovers = self.nodes.iter().any(|node| is_started(node) && could_win(node, &after_power_loss));
        (!recovers).then_some(Violation::Stuck)
    }

    /// The real rule, over the old and the new voters of the entry `at`.
    fn is_quorum(&self, setup: &Setup, role: Role, at: EntryId, answer: impl Fn(&Node) -> Option<Warmth>) -> bool {
        let bad_disks = setup.bad_disks - usize::from(setup.flaw == Some(Flaw::OneAnswerFewer));
        let plain = if role == Role::Leader { Flaw::MajorityConfirms } else { Flaw::MajorityElects };
        let answer = |node| answer(node).map(|warmth| if setup.flaw == Some(plain) { Warmth::Warm } else { warmth });
        let first_set = usize::from(!setup.changes_voters || setup.flaw == Some(Flaw::OnlyNewVotersCount));
        (first_set..2).all(|set| {
            let nodes = self.machines().zip(&self.nodes).enumerate();
            let voters = nodes.filter(|(_, (_, node))| node.votes_at[usize::from(at)][set]);
            let voters = voters.map(|(position, (machine, node))| match setup.flaw {
                Some(Flaw::MachinesAreIgnored) => (position as u8, answer(node)),
                _ => (machine, answer(node)),
            });
            quorum::is_quorum(&Vec::from_iter(voters), bad_disks)
        })
    }

    fn machines(&self) -> impl Iterator<Item = u8> {
        self.nodes.iter().zip(0..).map(|(node, position)| node.shared_machine.unwrap_or(position))
    }

    /// Raft also lets a node stand that only the last change of voters in its log left out.
    fn may_stand(&self, node: &Node) -> bool {
        let before_change = self.path(node.last).find(|id| !self.has_same_voters(*id, node.last));
        [node.last, before_change].into_iter().flatten().any(|id| node.votes_at[usize::from(id)].contains(&true))
    }

    /// As in `wire::screen`: a node that has no vote in its own log compares only up to the last change of voters.
    fn would_grant(&self, setup: &Setup, node: &Node, candidates_last: Option<EntryId>) -> bool {
        let is_voter = node.last.is_some_and(|last| node.votes_at[usize::from(last)].contains(&true));
        let mut compared = node.last;
        if !is_voter && setup.flaw != Some(Flaw::LearnersCompareWholeLogs) {
            compared = self.path(node.last).take_while(|id| self.has_same_voters(*id, node.last)).last();
        }
        self.rank(candidates_last) >= self.rank(compared)
    }

    fn has_same_voters(&self, a: EntryId, b: Option<EntryId>) -> bool {
        b.is_some_and(|b| self.nodes.iter().all(|node| node.votes_at[usize::from(a)] == node.votes_at[usize::from(b)]))
    }

    fn entry(&self, id: EntryId) -> Entry {
        self.entries[usize::from(id)]
    }

    fn path(&self, last: Option<EntryId>) -> impl Iterator<Item = EntryId> {
        std::iter::successors(last, |id| self.entry(*id).parent)
    }

    fn holds(&self, last: Option<EntryId>, id: EntryId) -> bool {
        self.path(last).any(|held| held == id)
    }

    /// Raft prefers the log that ranks higher.
    fn rank(&self, last: Option<EntryId>) -> Option<(Ballot, EntryId)> {
        last.map(|id| (self.entry(id).ballot, id))
    }

    fn confirmed(&self) -> impl Iterator<Item = EntryId> {
        (0..self.entries.len() as EntryId).filter(|id| self.entry(*id).is_confirmed)
    }

    fn last_confirmed(&self) -> EntryId {
        self.confirmed().last().expect("the first entry is confirmed")
    }
}

fn require(condition: bool) -> Option<()> {
    condition.then_some(())
}
