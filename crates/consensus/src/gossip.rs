//! How nodes find their cluster and its leader: they exchange greetings.
//!
//! A node joins the first cluster whose charter it is shown, unless it was started to found a different one, and never
//! joins another. A cluster has a charter only once it has confirmed an entry, so a founding that fails half-way binds
//! nobody. While there is a leader, each node sends one greeting a second, or fewer in a large cluster, and the leader
//! greets only the seats, a few seeds and one evicted node at a time.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use exchange::{Address, Call, ClusterId};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::{
    Error, Leader, Node, Standing,
    folder::{Charter, LoadId},
    founding::{self, Applicant},
    log::Shared,
    seats::Seating,
    waiting::{Presence, Report},
};

pub(crate) const GREET: Call<Greeting, Greeting> = Call::new("consensus.greet");
pub(crate) const ROUND: Duration = Duration::from_millis(150);
/// Rounds are this far apart while nobody is sought.
const CALM_ROUND: Duration = Duration::from_millis(300);
const GREETING_TIMEOUT: Duration = Duration::from_secs(1);
/// A node asks after a leader that it has not heard of for this long, searches after twice, and forgets it after thrice.
const LEADER_FRESH: Duration = Duration::from_secs(1);
/// Nodes without a seat wait longer, so that together they ask only about this often each second.
const QUESTIONS: usize = 64;
/// How long a new node listens before it founds a cluster, or decides that its folder is another's.
const LISTEN: Duration = Duration::from_secs(1);
/// How long an application, an invitation or a sign of a cluster counts.
const MEMORY: Duration = Duration::from_secs(5);
const SEEDS_GREETED: usize = 5;
/// Greetings a round, when all of a cluster's nodes are searching at once. Each sends at least one.
const SEARCH_GREETINGS: usize = 200;
/// Paces the greetings of a node that has not heard of more nodes than this.
const USUAL_NODES: usize = 32;
const MAX_APPLICANTS: usize = 100_000;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Greeting {
    from: Node,
    /// Perhaps one that is still being founded.
    cluster: Option<ClusterId>,
    /// The first few of the sender's.
    seeds: Vec<Address>,
    has_empty_folder: bool,
    /// How many nodes the cluster has, as far as the sender knows.
    nodes: usize,
    confirmed: Option<Seating>,
    /// With the time since it last vouched for itself.
    leader: Option<(Leader, Duration)>,
    /// The last seating in the sender's log, confirmed or not.
    logged: Option<Seating>,
    report: Report,
}

/// What this node has heard.
pub(crate) struct Heard {
    started: Instant,
    /// Sorted, and named as they name themselves once they have answered.
    seeds: Vec<Address>,
    /// The folder has been a member's, even if it no longer says of what.
    used: bool,
    pub cluster: Option<ClusterId>,
    pub confirmed: Option<Seating>,
    leader: Option<(Leader, Instant)>,
    applicants: BTreeMap<Address, (Applicant, Instant)>,
    pub presence: Presence,
    /// A reading of the disk whose log does not count as lost, since that loss has been accepted.
    pub excused: Option<LoadId>,
    /// How many nodes there are, by the latest news of a leader, or of the founder's applicants.
    nodes: usize,
    /// A seating that includes this node, and is later than any that it knows to be confirmed.
    invitation: Option<(ClusterId, Seating, Instant)>,
    sign_of_cluster: Option<Instant>,
    /// A caller from a cluster that this node, with its empty folder, was not meant to join.
    stranger: Option<(Address, Instant)>,
    met_own_cluster: bool,
    seeds_of_other_clusters: BTreeSet<Address>,
    /// Why each node that was last found to have another version, or other credentials, can't be spoken to.
    incompatible: BTreeMap<Address, String>,
}

impl Heard {
    pub(crate) fn new(
        mut seeds: Vec<Address>,
        used: bool,
        cluster: Option<ClusterId>,
        seating: Option<Seating>,
    ) -> Self {
        seeds.sort();
        seeds.dedup();
        Self {
            started: Instant::now(),
            seeds,
            used,
            cluster,
            confirmed: seating,
            leader: None,
            applicants: BTreeMap::new(),
            presence: Presence::new(),
            excused: None,
            nodes: 0,
            invitation: None,
            sign_of_cluster: None,
            stranger: None,
            met_own_cluster: false,
            seeds_of_other_clusters: BTreeSet::new(),
            incompatible: BTreeMap::new(),
        }
    }

    pub(crate) fn charter(&self) -> Option<Charter> {
        Some(Charter { cluster: self.cluster?, seating: self.confirmed.clone()? })
    }

    pub(crate) fn invitation(&self) -> Option<(ClusterId, &Seating)> {
        let (cluster, seating, _) = self.invitation.as_ref().filter(|(.., at)| at.elapsed() < MEMORY)?;
        self.is_later_than_charter(seating).then_some((*cluster, seating))
    }

    pub(crate) fn is_later_than_charter(&self, seating: &Seating) -> bool {
        self.confirmed.as_ref().is_none_or(|known| known.at < seating.at)
    }

    pub(crate) fn note_charter(&mut self, cluster: ClusterId, seating: Seating) {
        self.cluster = Some(cluster);
        self.applicants.clear();
        if self.is_later_than_charter(&seating) {
            self.confirmed = Some(seating);
        }
    }

    pub(crate) fn note_leader(&mut self, leader: Leader, age: Duration) {
        let Some(at) = Instant::now().checked_sub(age) else { return };
        if self.leader.as_ref().is_none_or(|(known, since)| (known.term, *since) < (leader.term, at)) {
            self.leader = Some((leader, at));
        }
    }

    fn leader(&self, fresh: Duration) -> Option<(Leader, Duration)> {
        let (leader, at) = self.leader.as_ref()?;
        (at.elapsed() < 3 * fresh).then(|| (leader.clone(), at.elapsed()))
    }

    /// Whether this node belongs, or has belonged, to a cluster that got further than its founding.
    pub(crate) fn knows_of_cluster(&self) -> bool {
        self.used || self.cluster.is_some()
    }

    /// The seed that would found a cluster, as far as this node knows.
    pub(crate) fn founder(&self) -> Option<Address> {
        self.applicants.values().map(|(applicant, _)| &applicant.first_seed).chain(self.seeds.first()).min().cloned()
    }

    /// The nodes to found a cluster with, if `expect` are asked for. It is nothing if this node's folder is not empty.
    pub(crate) fn founders(
        &mut self,
        me: &Node,
        expect: Option<usize>,
        since_other_build_called: Option<Duration>,
    ) -> Option<Result<Vec<Node>, founding::Wait>> {
        let first_seed = self.seeds.first().filter(|_| !self.knows_of_cluster())?.clone();
        if let Some((stranger, _)) = self.stranger.as_ref().filter(|(_, at)| at.elapsed() < MEMORY) {
            return Some(Err(founding::Wait::OtherCluster(stranger.clone())));
        }
        if since_other_build_called.is_some_and(|silence| silence < MEMORY) {
            return Some(Err(founding::Wait::OtherBuild));
        }
        self.applicants.retain(|_, (_, at)| at.elapsed() < MEMORY);
        let Some(expect) = expect else { return Some(Err(founding::Wait::Init)) };
        let others = self.applicants.iter().map(|(address, (applicant, _))| (address.clone(), applicant.clone()));
        let myself = (me.address.clone(), Applicant { node: me.clone(), first_seed });
        let may_exist = self.started.elapsed() < LISTEN || self.sign_of_cluster.is_some_and(|at| at.elapsed() < MEMORY);
        Some(founding::founders(&me.address, &self.seeds, expect, &others.chain([myself]).collect(), may_exist))
    }

    fn nodes_to_pace_for(&self) -> usize {
        self.nodes.clamp(USUAL_NODES, MAX_APPLICANTS)
    }

    fn first_seeds(&self) -> &[Address] {
        &self.seeds[..self.seeds.len().min(SEEDS_GREETED)]
    }

    /// A seed of another cluster, if most of the other seeds are and no node of this one has answered. A cluster is
    /// thus not brought down by one node that was started on the wrong folder.
    fn outvoted_by(&self, me: &Address) -> Option<&Address> {
        let other_seeds = self.seeds.iter().filter(|seed| *seed != me).count();
        let outvoted = !self.met_own_cluster && 2 * self.seeds_of_other_clusters.len() > other_seeds;
        self.seeds_of_other_clusters.first().filter(|_| outvoted && self.started.elapsed() > LISTEN)
    }
}

impl Shared {
    /// The cluster that this node belongs to, or whose first entries it holds.
    pub(crate) fn cluster(&self) -> Option<ClusterId> {
        let joined = self.heard.lock().cluster;
        let contents = self.contents.lock();
        joined.or(contents.last().and(contents.cluster))
    }

    /// How long news of the leader lasts. A new coordinator calls on its members, so they seldom need any.
    fn fresh(&self, heard: &Heard) -> Duration {
        let is_seated = heard.confirmed.as_ref().is_some_and(|seating| seating.seats.role(self.me()).is_some());
        if is_seated { LEADER_FRESH } else { LEADER_FRESH * (heard.nodes_to_pace_for() / QUESTIONS).max(1) as u32 }
    }

    pub(crate) fn greeting(&self) -> Greeting {
        let cluster = self.cluster();
        let logged = self.contents.lock().seating();
        let report = self.report();
        let nodes_led = Some(self.nodes.lock().1.len()).filter(|nodes| *nodes > 0);
        let heard = self.heard.lock();
        Greeting {
            from: self.config.me.clone(),
            cluster,
            seeds: heard.first_seeds().to_vec(),
            has_empty_folder: cluster.is_none() && !heard.used,
            nodes: nodes_led.unwrap_or(heard.nodes),
            confirmed: heard.confirmed.clone(),
            leader: heard.leader(self.fresh(&heard)),
            logged,
            report,
        }
    }

    pub(crate) fn hear(&self, greeting: &Greeting) {
        let (mine, from, now) = (self.cluster(), &greeting.from.address, Instant::now());
        // A founding that has elected nobody gives way to a cluster that exists.
        let gives_way = greeting.confirmed.is_some() && !self.contents.lock().has_had_leader();
        let logged = self.contents.lock().seating();
        let mut heard = self.heard.lock();
        heard.applicants.remove(from);
        let Some(cluster) = greeting.cluster else {
            match greeting.seeds.first().filter(|_| greeting.has_empty_folder).cloned() {
                Some(first_seed) if mine.is_none() && heard.applicants.len() < MAX_APPLICANTS => {
                    let applicant = Applicant { node: greeting.from.clone(), first_seed };
                    heard.applicants.insert(from.clone(), (applicant, now));
                    heard.nodes = heard.nodes.max(greeting.nodes).max(heard.applicants.len());
                }
                Some(_) => {}
                None => heard.sign_of_cluster = Some(now),
            }
            return;
        };
        if heard.cluster.or(mine.filter(|_| !gives_way)).is_some_and(|mine| mine != cluster) {
            return;
        }
        // A cluster greets its seeds even once they are drained, when their addresses may have gone to a new cluster.
        let is_new = mine.is_none() && !heard.used;
        let has_seat = greeting.logged.iter().chain(&greeting.confirmed).any(|it| it.seats.role(self.me()).is_some());
        if is_new && !has_seat && !heard.seeds.contains(from) && heard.first_seeds() != greeting.seeds {
            heard.stranger = Some((from.clone(), now));
            return;
        }
        heard.sign_of_cluster = Some(now);
        heard.met_own_cluster |= from != self.me();
        if let Some(seating) = &greeting.confirmed {
            heard.note_charter(cluster, seating.clone());
        }
        let invites =
            |seating: &&Seating| seating.seats.role(self.me()).is_some() && heard.is_later_than_charter(seating);
        if let Some(seating) = greeting.logged.as_ref().filter(invites) {
            heard.invitation = Some((cluster, seating.clone(), now));
        }
        // Until there is a charter to pass on, a voter whose log is empty can't show that it has a seat.
        let seatings = [&greeting.logged, &greeting.confirmed, &logged.filter(|_| heard.confirmed.is_none())];
        if seatings.into_iter().flatten().any(|seating| seating.seats.role(from).is_some()) {
            heard.presence.note(from, greeting.report.clone());
        }
        if let Some((leader, age)) = &greeting.leader {
            if heard.leader.as_ref().is_none_or(|(_, since)| *age < since.elapsed()) {
                heard.nodes = greeting.nodes;
            }
            heard.note_leader(leader.clone(), *age);
        }
        drop(heard);
        self.publish();
    }

    async fn greet(self: Arc<Self>, to: Address) {
        let answer = self.network.call(&to, GREET, &self.greeting(), GREETING_TIMEOUT).await;
        let foreign = match &answer {
            Ok(answer) => answer.cluster.zip(self.cluster()).is_some_and(|(theirs, mine)| theirs != mine),
            Err(error) => matches!(error, exchange::Error::OtherCluster { .. }),
        };
        let mut heard = self.heard.lock();
        match &answer {
            Err(error @ exchange::Error::Rejected { .. }) => {
                if heard.incompatible.insert(to.clone(), error.to_string()).is_none() {
                    tracing::warn!("{error}");
                }
            }
            _ => drop(heard.incompatible.remove(&to)),
        }
        if let Ok(position) = heard.seeds.binary_search(&to) {
            heard.seeds_of_other_clusters.remove(&to);
            if foreign {
                heard.seeds_of_other_clusters.insert(to);
            } else if let Err(exchange::Error::OtherNode { answered, .. }) = &answer
                // One seed must not stand in for another, which may be the one with the data.
                && !heard.seeds.contains(answered)
            {
                heard.seeds[position] = answered.clone();
                heard.seeds.sort();
            }
        }
        drop(heard);
        if let Ok(answer) = answer {
            self.hear(&answer);
        }
    }

    /// Copies what has been heard to the status.
    pub(crate) fn publish(&self) {
        let is_warm = self.contents.lock().is_warm;
        let heard = self.heard.lock();
        let outvoted_by = heard.outvoted_by(self.me()).cloned();
        self.update_status(|status| {
            if status.cluster.is_none() {
                status.cluster = heard.cluster.inspect(|cluster| self.network.set_cluster(*cluster));
            }
            status.leader = heard.leader(self.fresh(&heard)).map(|(leader, _)| leader);
            status.seats = heard.confirmed.as_ref().map(|seating| seating.seats.clone()).unwrap_or_default();
            status.is_cold_voter = !is_warm && status.seats.voters().any(|voter| voter == self.me());
            status.incompatible = heard.incompatible.values().next().filter(|_| status.leader.is_none()).cloned();
            if let Some(seed) = outvoted_by {
                status.failure = Some(Error::OtherCluster { dir: self.config.dir.clone(), seed });
            }
        });
    }

    /// Whether the leader has just been heard of, and this node knows of none that is evicted.
    fn is_calm(&self) -> bool {
        let seeks_evicted = self.nodes.lock().1.iter().any(|(_, standing)| *standing == Standing::Evicted);
        !seeks_evicted && self.heard.lock().leader(LEADER_FRESH).is_some_and(|(_, age)| age <= LISTEN / 2)
    }

    /// Whom to greet in this round.
    fn targets(&self, round: usize) -> BTreeSet<Address> {
        let logged = self.contents.lock().seating();
        let leading = self.status.borrow().leading.is_some();
        // A node that has been away for long may know none of the voters, and its seeds may be gone too.
        let evicted = {
            let (_, nodes) = &*self.nodes.lock();
            let evicted = Vec::from_iter(nodes.iter().filter(|(_, standing)| *standing == Standing::Evicted));
            round.checked_rem(evicted.len()).map(|turn| evicted[turn].0.address.clone())
        };
        let heard = self.heard.lock();
        let logged = logged.filter(|logged| heard.is_later_than_charter(logged));
        let seated = heard.confirmed.iter().chain(&logged).flat_map(|seating| seating.seats.0.keys());
        let mut seated: BTreeSet<_> = seated.cloned().collect();
        let is_seated = seated.remove(self.me());
        let in_turn = |from: Vec<&Address>, count: usize| -> BTreeSet<Address> {
            let first = round.wrapping_mul(count).checked_rem(from.len()).unwrap_or(0);
            from.into_iter().cycle().skip(first).take(count).cloned().collect()
        };
        let fresh = self.fresh(&heard);
        let mut targets = match heard.leader(fresh).map(|(_, age)| age) {
            _ if leading => heard.first_seeds().iter().chain(&seated).chain(&evicted).cloned().collect(),
            Some(age) if age < fresh => BTreeSet::new(),
            Some(age) if age < 2 * fresh => in_turn(seated.iter().collect(), 1),
            _ => {
                let count = (SEARCH_GREETINGS / heard.nodes_to_pace_for()).clamp(1, 2 * SEEDS_GREETED);
                let mut targets = in_turn(seated.iter().chain(&heard.seeds).collect(), count);
                targets.extend(heard.seeds.first().filter(|_| heard.cluster.is_none()).cloned());
                targets.extend(seated.iter().filter(|_| is_seated).cloned());
                targets
            }
        };
        // A leader greets the seats in every round. If it has stopped, the founder may be about to take its place.
        if is_seated && heard.leader(fresh).is_none_or(|(_, age)| age > LISTEN / 2) {
            targets.extend(heard.seeds.first().cloned());
        }
        targets.remove(self.me());
        targets
    }
}

/// Greets for as long as the node runs. Greetings time out, which bounds how many are under way.
pub(crate) async fn run(shared: Arc<Shared>) {
    let mut round = usize::from(rand::random::<u16>());
    loop {
        for target in shared.targets(round) {
            tokio::spawn(shared.clone().greet(target));
        }
        shared.publish();
        round += 1;
        let pause = if shared.is_calm() { host::next_beat(CALM_ROUND) } else { tokio::time::sleep(ROUND) };
        tokio::select! {
            biased;
            () = shared.news.notified() => {}
            () = pause => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_encoding_is_that_of_the_samples() {
        samples::Samples::default().of::<Greeting>("greeting").assert_unchanged("gossip");
    }
}
