//! Connects the state machines to the network, the log and the clocks. It decides nothing.
//!
//! An event is handled on the thread that brings it, under one lock, and its actions are started before the lock is
//! released. So messages, proposals and directives leave in the order in which they were decided, except
//! for [`transfers`].

use std::collections::{HashMap, VecDeque};
use std::path::PathBuf;
use std::pin::Pin;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant, SystemTime};

use consensus::{Log, Machine, Term};
use exchange::{Address, Call, Network, Notice};
use parking_lot::Mutex;
use repr::{Generation, Time};
use tokio::runtime::Handle;
use tokio::sync::{mpsc, oneshot};

use crate::clock::{BEAT, HEARTBEAT, Now};
use crate::coordinator::{self, Coordinator, Settings, Turns};
use crate::ledger::{Command, Ledger};
use crate::membership::{self, Membership, Report, Sample};
use crate::message::{CallId, Message, ToCoordinator, ToMember};
use crate::syncs::Disk;
use crate::transfers::{self, TRANSFER, Transfers};
use crate::{Directive, Error, Measurements, Outlook, Space, machine};

const MESSAGE: Notice<Message> = Notice::new("control");
/// A call, unlike a notice, learns that a connection was refused. The answer comes as a message.
const PROBE: Call<Duration, ()> = Call::new("control.probe");
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
/// A coordinator has at most a tick's proposal and a generation's in flight.
const MAX_PROPOSALS: usize = 2;

/// A command, and what the log's ledger makes of it.
type Proposal = (Command, Pin<Box<dyn Future<Output = Result<Option<u64>, consensus::Error>> + Send>>);

pub(crate) struct Shell {
    pub log: Log<Ledger>,
    pub disk: Arc<Disk>,
    /// What the node has said of itself, and its cores as they were last read.
    pub figures: Mutex<Measurements>,
    pub network: Network,
    transfers: Transfers,
    runtime: Handle,
    started: Instant,
    state: Mutex<State>,
    turns: Mutex<Turns>,
}

struct State {
    membership: Membership,
    /// Gone once the node has stopped, or has stopped reading. Nothing more is done then, so it gets evicted.
    directives: Option<mpsc::Sender<Directive>>,
    calls: HashMap<CallId, oneshot::Sender<Result<Time, Error>>>,
    last_call: u64,
    lead: Option<Lead>,
}

struct Lead {
    term: Term,
    coordinator: Coordinator,
    proposals: mpsc::Sender<Proposal>,
}

/// Withdraws a change when its caller gives up. Asked for again in a later generation, it could take effect after a read
/// had shown that it did not.
struct AwaitedChange<'a> {
    shell: &'a Shell,
    id: CallId,
}

impl Drop for AwaitedChange<'_> {
    fn drop(&mut self) {
        let mut state = self.shell.state.lock();
        state.calls.remove(&self.id);
        state.membership.withdraw(self.id);
    }
}

enum Event {
    Member(membership::Event),
    Coordinator(coordinator::Event),
}

impl From<Message> for Event {
    fn from(message: Message) -> Self {
        match message {
            Message::Member(message) => Self::Member(membership::Event::Message(message)),
            Message::Coordinator(message) => Self::Coordinator(coordinator::Event::Message(message)),
        }
    }
}

impl Shell {
    pub fn new(
        log: Log<Ledger>,
        network: Network,
        membership: Membership,
        directives: mpsc::Sender<Directive>,
    ) -> Arc<Self> {
        let state = State { membership, directives: Some(directives), calls: HashMap::new(), last_call: 0, lead: None };
        let (runtime, started) = (Handle::current(), Instant::now());
        let transfers = Transfers::default();
        let shell = Arc::new(Self {
            log,
            disk: Arc::default(),
            figures: Mutex::default(),
            network,
            transfers,
            runtime,
            started,
            state: Mutex::new(state),
            turns: Mutex::default(),
        });
        let weak = Arc::downgrade(&shell);
        shell.network.serve_notice(MESSAGE, move |_, message| deliver(&weak, message.into()));
        let weak = Arc::downgrade(&shell);
        shell.network.serve(TRANSFER, move |_, message| {
            deliver(&weak, message.into());
            async {}
        });
        let weak = Arc::downgrade(&shell);
        shell.network.serve(PROBE, move |coordinator, asked| {
            deliver(&weak, Message::Member(ToMember::Probe { coordinator, asked }).into());
            async {}
        });
        crate::direct_read::serve(&shell.network, Arc::downgrade(&shell));
        shell
    }

    /// Keeps time, tests the disk through the file `scratch`, and runs a coordinator whenever this node leads the log. It never returns.
    pub async fn run(self: Arc<Self>, settings: Settings, scratch: PathBuf) {
        self.start_measuring();
        tokio::join!(self.beat(), self.follow_log(settings), self.disk.test(&scratch));
    }

    pub fn stop(&self) {
        let mut state = self.state.lock();
        (state.directives, state.lead) = (None, None);
        state.calls.clear();
    }

    pub fn tell(self: &Arc<Self>, event: membership::Event) {
        self.handle(&mut self.state.lock(), Event::Member(event));
    }

    pub fn broadcast(self: &Arc<Self>, generation: Generation, bytes: bytes::Bytes) -> Result<(), Error> {
        let mut state = self.state.lock();
        state.membership.check_broadcast(generation)?;
        self.handle(&mut state, Event::Member(membership::Event::Report(generation, Report::BroadcastCommand(bytes))));
        Ok(())
    }

    pub async fn call(self: &Arc<Self>, call: membership::Call) -> Result<Time, Error> {
        let (answer, answered) = oneshot::channel();
        let is_change = matches!(call, membership::Call::ChangeCatalog { .. });
        let id = {
            let mut state = self.state.lock();
            state.last_call += 1;
            let id = CallId(state.last_call);
            state.calls.insert(id, answer);
            self.handle(&mut state, Event::Member(membership::Event::Call(id, call)));
            id
        };
        let _awaited = is_change.then(|| AwaitedChange { shell: self, id });
        let answer = answered.await.unwrap_or_else(|_| Err(Error::Unknown("this node is stopping".into())));
        answer.map_err(|error| match (error, self.log_waits()) {
            (Error::Unavailable(_), Some(why)) => Error::Unavailable(why),
            (Error::Unknown(_), Some(why)) => Error::Unknown(why),
            (error, _) => error,
        })
    }

    /// What a read is to be told, if this node is the coordinator and still leads in that term.
    pub fn unconfirmed_read_time(&self) -> Option<(Term, Time)> {
        let uptime = self.started.elapsed();
        self.state.lock().lead.as_ref().and_then(|lead| Some((lead.term, lead.coordinator.read_time(uptime)?)))
    }

    pub fn read_time_at_once(&self) -> Option<Time> {
        let (term, time) = self.unconfirmed_read_time()?;
        (self.log.leads_alone(term) || host::is_planted(host::Bug::UnconfirmedLookup)).then_some(time)
    }

    pub fn outlook(&self) -> Outlook {
        let mut outlook = self.state.lock().membership.outlook(self.now());
        let log = self.log.status().borrow().clone();
        outlook.voters = log.seats.voters().cloned().collect();
        // Whoever restarts nodes in turn takes this to mean that the next may stop.
        if outlook.ready && log.is_cold_voter {
            outlook.ready = false;
            outlook.waiting = Some("this node is catching up with the coordinator's log".into());
        }
        if !outlook.ready {
            outlook.waiting = self.log_waits().or(outlook.waiting);
        }
        outlook
    }

    fn log_waits(&self) -> Option<String> {
        let log = self.log.status().borrow().clone();
        log.incompatible.or(log.waiting_for.map(|what| format!("this node is waiting for {what}")))
    }

    pub fn voters(&self) -> Vec<Address> {
        self.log.status().borrow().seats.voters().cloned().collect()
    }

    fn now(&self) -> Now {
        let wall = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        Now { uptime: self.started.elapsed(), wall: Time(wall.as_millis() as u64) }
    }

    async fn beat(self: &Arc<Self>) {
        loop {
            let voters = self.voters();
            {
                let mut state = self.state.lock();
                self.handle(&mut state, Event::Member(membership::Event::Beat));
                self.handle(&mut state, Event::Coordinator(coordinator::Event::Voters(voters)));
                self.handle(&mut state, Event::Coordinator(coordinator::Event::Beat));
            }
            host::next_beat(BEAT).await;
        }
    }

    pub fn set_disk(&self, disk: Space) {
        self.state.lock().membership.set_disk(disk);
    }

    /// The thread ends when the node stops.
    fn start_measuring(self: &Arc<Self>) {
        let shell = Arc::downgrade(self);
        let measure = async move {
            let mut machine = machine::Machine::default();
            loop {
                let paused = machine.sleep().await;
                let Some(shell) = shell.upgrade() else { return };
                let figures = {
                    let mut figures = shell.figures.lock();
                    (figures.cores_taken_percent, figures.cores_idle_percent) = machine.taken_and_idle_percent();
                    Measurements { sync_ms: shell.disk.sync_takes().as_millis() as u32, ..*figures }
                };
                let sample = Sample { figures, paused, syncing_for: shell.disk.syncing_for() };
                let mut state = shell.state.lock();
                shell.handle(&mut state, Event::Member(membership::Event::Measured(sample)));
                if state.directives.is_none() {
                    return;
                }
            }
        };
        if let Err(error) = host::spawn_thread(std::thread::Builder::new().name("gauges".into()), measure) {
            tracing::warn!(%error, "this node can't measure itself, so it won't be shed if it is slow");
        }
    }

    async fn follow_log(self: &Arc<Self>, settings: Settings) {
        let mut status = self.log.status();
        loop {
            let leads = |status: &consensus::Status| {
                if let Some(leader) = status.leader.as_ref().filter(|it| it.address != settings.address) {
                    self.turns.lock().note(&leader.address);
                }
                status.leading.is_some()
            };
            let Ok(Some(term)) = status.wait_for(leads).await.map(|it| it.leading) else { return };
            tokio::select! {
                _ = async { status.wait_for(|it| it.leading != Some(term)).await.map(drop) } => {}
                () = async {
                    self.lead(term, settings.clone()).await;
                    self.state.lock().lead = None;
                    tokio::time::sleep(BEAT).await;
                } => {}
            }
            self.state.lock().lead = None;
        }
    }

    /// Returns when the log has failed to confirm something.
    async fn lead(self: &Arc<Self>, term: Term, settings: Settings) {
        let Ok(mut ledger) = self.log.read(term, Ledger::clone).await else { return };
        tracing::info!(generation = %ledger.generation(), time = %ledger.committed, "this node is now the coordinator");
        let (proposals, mut proposed) = mpsc::channel(MAX_PROPOSALS);
        let predecessor_silence = self.log.status().borrow().predecessor_silence;
        let turns = self.turns.lock().clone();
        let settings = Settings { expect: self.log.status().borrow().founders, ..settings };
        let coordinator = Coordinator::new(settings, ledger.clone(), turns, predecessor_silence);
        self.state.lock().lead = Some(Lead { term, coordinator, proposals });
        self.tell_coordinator(term, coordinator::Event::Voters(self.voters()));
        self.tell_coordinator(term, coordinator::Event::Beat);
        while let Some((command, reply)) = proposed.recv().await {
            let Ok(Some(applied)) = reply.await else { return };
            // This ledger equals the log's as long as it has had the same commands.
            if ledger.apply(command) != Some(applied) {
                return;
            }
            self.tell_coordinator(term, coordinator::Event::Decided(ledger.clone()));
        }
    }

    fn tell_coordinator(self: &Arc<Self>, term: Term, event: coordinator::Event) {
        let mut state = self.state.lock();
        if state.lead.as_ref().is_some_and(|lead| lead.term == term) {
            self.handle(&mut state, Event::Coordinator(event));
        }
    }

    /// Handles an event, and the messages that it makes this node send to itself.
    fn handle(self: &Arc<Self>, state: &mut State, event: Event) {
        let _runtime = self.runtime.enter();
        let now = self.now();
        let mut events = VecDeque::from([event]);
        while let Some(event) = events.pop_front() {
            if state.directives.is_none() {
                return state.calls.clear();
            }
            match (event, &mut state.lead) {
                (Event::Member(event), _) => {
                    for action in state.membership.on(now, event) {
                        self.act_as_member(state, action, &mut events);
                    }
                }
                (Event::Coordinator(event), Some(lead)) => {
                    for action in lead.coordinator.on(now, event) {
                        self.act_as_coordinator(lead, action, &mut events);
                    }
                }
                (Event::Coordinator(_), None) => {}
            }
        }
    }

    fn send(&self, to: &Address, message: Message, events: &mut VecDeque<Event>) {
        if to == self.network.address() {
            events.push_back(message.into());
        } else if transfers::is_large(&message) {
            if let Some(heartbeat) = transfers::heartbeat_beside(&message) {
                self.network.notify(to, MESSAGE, &heartbeat);
            }
            self.transfers.send(&self.network, to, message);
        } else {
            self.network.notify(to, MESSAGE, &message);
        }
    }

    fn act_as_member(&self, state: &mut State, action: membership::Action, events: &mut VecDeque<Event>) {
        match action {
            membership::Action::Send(to, message) => self.send(&to, message, events),
            membership::Action::Hello(member) => {
                if let Some(leader) = { self.log.status().borrow().leader.clone() } {
                    self.send(&leader.address, Message::Coordinator(ToCoordinator::Hello(member)), events);
                }
            }
            membership::Action::Direct(directive) => {
                self.disk.follow(&directive);
                if state.directives.take_if(|directives| directives.try_send(directive).is_err()).is_some() {
                    tracing::warn!("this node no longer follows its directives, so it takes no more part");
                }
            }
            membership::Action::Fork(evidence) => self.log.report_fork(evidence),
            membership::Action::Answer(id, answer) => drop(state.calls.remove(&id).map(|caller| caller.send(answer))),
        }
    }

    fn act_as_coordinator(self: &Arc<Self>, lead: &Lead, action: coordinator::Action, events: &mut VecDeque<Event>) {
        match action {
            coordinator::Action::Send(to, message) => self.send(&to, message, events),
            coordinator::Action::Probe { to, asked } => {
                let probe = self.network.call(&to, PROBE, &asked, PROBE_TIMEOUT);
                let network = self.network.clone();
                self.later(lead.term, async move {
                    let refused = match probe.await {
                        Err(exchange::Error::Unreachable { refused: true, .. }) => true,
                        // A dying process breaks its links just before its port closes. The next probe is too late.
                        Err(exchange::Error::Broken { .. } | exchange::Error::Unreachable { .. }) => {
                            tokio::time::timeout(HEARTBEAT, network.until_refused(&to)).await.is_ok()
                        }
                        _ => false,
                    };
                    refused.then_some(coordinator::Event::Refused(to))
                });
            }
            coordinator::Action::Propose(command) => {
                if let Command::Begin(draft) | Command::RemoveAndBegin(_, draft) = &command {
                    let (generation, members) = (draft.generation.0, draft.members.len());
                    tracing::info!(generation, members, cause = draft.cause, "starting a generation");
                }
                let reply = Box::pin(self.log.propose(lead.term, &command));
                // This fails only if the term is over.
                let _ = lead.proposals.try_send((command, reply));
            }
            coordinator::Action::Confirm(generation) => {
                let (log, term) = (self.log.clone(), lead.term);
                let confirmed = async move { log.read(term, |_| coordinator::Event::Confirmed(generation)).await.ok() };
                self.later(term, confirmed);
            }
            coordinator::Action::Timer(delay) => self.later(lead.term, async move {
                tokio::time::sleep(delay).await;
                Some(coordinator::Event::Timer)
            }),
            coordinator::Action::Seat(nodes) => self.log.set_nodes(nodes),
            coordinator::Action::Hasten(is_dispensable) => self.log.set_dispensable(lead.term, is_dispensable),
            coordinator::Action::Resign(None) => self.log.resign(lead.term),
            coordinator::Action::Resign(Some(successor)) => {
                self.turns.lock().offer(&successor);
                self.log.resign_to(lead.term, successor);
            }
        }
    }

    fn later(self: &Arc<Self>, term: Term, event: impl Future<Output = Option<coordinator::Event>> + Send + 'static) {
        let shell = Arc::downgrade(self);
        self.runtime.spawn(async move {
            if let Some((event, shell)) = event.await.zip(shell.upgrade()) {
                shell.tell_coordinator(term, event);
            }
        });
    }
}

fn deliver(shell: &Weak<Shell>, event: Event) {
    if let Some(shell) = shell.upgrade() {
        shell.handle(&mut shell.state.lock(), event);
    }
}
