//! Restores a dump or a backup. It succeeds only once each table has been read back, and found to hold exactly its rows.
//! That leaves out the tables whose rows expire.
//!
//! What fails by itself is named, and keeps nothing else from being restored.

pub mod dump;
mod numbers;
pub mod plan;
mod source;
mod tables;
mod under_way;

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, bail, ensure};
use client::{Client, Cluster};
use repr::Version;

pub use self::numbers::set_numbers;
use self::numbers::{PRODUCERS_FAILED, check_numbers, hold_back, later_producers, spelled};
use self::plan::{Flaw, Step, plan};
pub use self::source::Source;
use self::tables::{Changed, Restore, Rows, Unread, has_foreign_rows};
use self::under_way::{LastBegun, MARK, another_under_way, is_under_way};
pub use self::under_way::{is_held_back, require_none_abandoned, require_none_under_way};
use super::flag::Flag;
use super::refills::Refills;
use super::send::{Stopped, first_producer};
use super::{Definition, definitions};
use crate::output::{remark, say};

/// What is to be restored.
pub struct Contents<'a> {
    pub relations: Vec<Definition>,
    /// That of the cluster which they are from, if it is known to be past the first.
    pub version: Option<Version>,
    pub time: u64,
    /// Each producer's last number. The first dumps don't say.
    pub numbers: Option<BTreeMap<String, u64>>,
    /// The tables' watermarks, as the cluster gave them.
    pub event_times: Option<serde_json::Value>,
    /// The user's word that the later batches of those that are ahead went to other tables.
    pub keeps_producers: bool,
    /// Tells the producers that bring these rows from those of any other restore.
    pub identity: u128,
    pub source: Source<'a>,
}

/// A restore that has been through all the definitions and rows.
pub struct Restored {
    identity: u128,
    /// Set unless an earlier run has finished, and has left nothing to do.
    is_under_way: bool,
    /// Set if an earlier run has ended, and some of what it brought is still there.
    pub is_repeat: bool,
    /// Whether every table has its rows.
    pub has_all_rows: bool,
    /// Set from when a run begins anew, all that an earlier one had brought being gone, until a run ends.
    begun_anew: Flag,
    /// A producer that exists once a run has brought everything.
    finished: String,
    /// One that exists once a run has brought all but what is `flawed`.
    ended_flawed: String,
    /// What another run may yet bring.
    missing: Vec<String>,
    /// What no run will bring as it was.
    flawed: Vec<String>,
}

/// A cluster would read the definitions of a later version by its own rules.
pub fn require_version(saved: Option<Version>, own: Version) -> Result<()> {
    match saved.filter(|saved| *saved > own) {
        Some(saved) => anyhow::bail!(
            "it was saved at version {saved}, and this cluster is at version {own}, so nothing was restored. Upgrade \
             all its nodes first"
        ),
        None => Ok(()),
    }
}

/// Views and indexes come last, since building one is quicker than keeping it up to date through the load.
pub async fn restore(cluster: &Cluster, contents: Contents<'_>) -> Result<Restored> {
    let Contents { relations, version, time, numbers, event_times, keeps_producers, identity, ref source } = contents;
    let (noun, lists_producers, numbers) = (source.noun(), numbers.is_some(), numbers.unwrap_or_default());
    let set_aside = Vec::from_iter(relations.iter().filter(|relation| relation.is_set_aside).cloned());
    let steps = plan(relations, version.unwrap_or(Version::FIRST), Some(source));
    let restore = Restore { cluster, source, identity };
    let mut client = cluster.client(0);
    let present = definitions(&mut client).await?;
    // Two objects can have one name here, as `a.b` and `"a.b"` do.
    let existing = |step: &Step| {
        let namesakes = || present.iter().filter(|other| other.is_same(&step.definition));
        namesakes().find(|other| step.has_made(other)).or(namesakes().next())
    };
    let different = steps.iter().find(|step| {
        // The user may have made by hand what an earlier run could not.
        let may_differ = step.flaw.is_some() && !(step.definition.is_table && step.is_run);
        !may_differ && existing(step).is_some_and(|existing| !step.has_made(existing))
    });
    let tables = Vec::from_iter(steps.iter().filter(|step| step.definition.is_table && step.is_run));
    let only_asking = numbers.keys().map(|name| (name.clone(), 0)).collect();
    let found = set_numbers(&mut client, &only_asking, false).await.context(PRODUCERS_FAILED)?;
    let is_known = |(name, _): &(String, u64)| found.get(name).is_some_and(|(last, _)| *last > 0);
    let (known, unknown) = numbers.clone().into_iter().partition(is_known);

    // Before it is asked whether one is under way, which a restore says before it is the last to have begun.
    let mut last_begun = LastBegun::read(&mut client).await?;
    let mut restored = Restored {
        identity,
        is_under_way: is_under_way(&mut client).await?,
        finished: first_producer(&format!("finished {identity:032x}")),
        ended_flawed: first_producer(&format!("flawed {identity:032x}")),
        is_repeat: false,
        has_all_rows: false,
        begun_anew: Flag::read(&mut client, format!("anew {identity:032x}")).await?,
        missing: Vec::new(),
        flawed: Vec::new(),
    };
    // To end this restore ends any other too, which is right only if the user has dropped the tables of that.
    let has_other_tables =
        present.iter().any(|it| it.is_table && steps.iter().all(|step| !it.is_same(&step.definition)));
    ensure!(
        !restored.is_under_way
            || !last_begun.is_other_than(identity)
            || last_begun.has_created_tables() && !has_other_tables,
        another_under_way()
    );
    let is_unfinished = restored.is_under_way || restored.awaits_mending(&mut client).await?;

    let (mut begun, mut empty, mut loads) = (Vec::new(), Vec::new(), BTreeSet::new());
    let mut foreign_rows = None;
    let mut refills = Vec::new();
    let mut was_replaced = false;
    let (mut found_loads, mut last_loads) = (Vec::new(), BTreeSet::new());
    for &step in &tables {
        let Some(existing) = existing(step) else {
            empty.push(step);
            continue;
        };
        let (mut load, history) = (restore.load_of(existing).await?, Refills::of(&mut client, existing).await?);
        load.expired.take_if(|name| history.have_replaced(name));
        last_loads.insert(load.expired.clone().unwrap_or_else(|| load.name.clone()));
        found_loads.push((step, existing, load, history));
    }
    // A table whose rows have all expired since they were read back was not emptied to be filled again.
    let were_all_in = is_unfinished && client.last_saved(&restore.receipt(&last_loads)).await? > 0;
    for (step, existing, load, history) in found_loads {
        if let Some(expired) = load.expired.filter(|_| were_all_in) {
            loads.insert(expired);
            continue;
        }
        if load.rows == Rows::Foreign {
            foreign_rows.get_or_insert(&existing.name);
        }
        was_replaced |= history.have_replaced(&load.name);
        if load.rows == Rows::None {
            refills.push((existing, load.name.clone()));
            empty.push(step);
        } else {
            begun.push(step);
        }
        loads.insert(load.name);
    }
    let was_read_back =
        !was_replaced && loads.len() == tables.len() && client.last_saved(&restore.receipt(&loads)).await? > 0;
    let has_ended = client.last_saved(&restored.finished).await? + client.last_saved(&restored.ended_flawed).await? > 0;
    restored.is_repeat = has_ended
        && !restored.begun_anew.is_set()
        && (tables.is_empty()
            || steps.iter().any(|step| !step.definition.precedes_tables() && existing(step).is_some()));
    // Producers go on once the tables are in. What they write must not keep an interrupted restore from its views and users.
    let tables_are_in_use = was_read_back && is_unfinished;
    // What differs then has been mended in the cluster. A dump may as well have been edited itself.
    if let Some(step) = different.filter(|_| !tables_are_in_use || matches!(source, Source::Dump(_))) {
        let name = &step.definition.name;
        bail!("the cluster has another \"{name}\" than the {noun} has, so nothing was restored; drop it first");
    }
    if was_read_back {
        set_numbers(&mut client, &known, true).await.context(PRODUCERS_FAILED)?;
    }
    if let Some(table) = foreign_rows.filter(|_| !tables_are_in_use) {
        bail!(has_foreign_rows(table, source));
    }
    for view in steps.iter().filter(|step| !was_read_back && existing(step).is_some()) {
        if let Some(table) = empty.iter().find(|table| Some(&table.definition.name) == view.closes.as_ref()) {
            let (view, table) = (&view.definition.name, &table.definition);
            ensure!(
                source.tally(table)??.before == 0,
                "only view \"{view}\" can fill \"{}\", so nothing was restored; drop that view first",
                table.name
            );
        }
    }
    // Before any is given a number, since one that a refused restore had given it would skip batches that are not here.
    // A producer's record does not say where its later batches went. If to these tables, it must send them again.
    let may_be_ahead = was_read_back || keeps_producers;
    let (mut compared, mut found) = (numbers.clone(), found);
    if lists_producers && !may_be_ahead && !tables.is_empty() {
        for (name, last) in later_producers(&mut client, time).await? {
            compared.entry(name.clone()).or_insert(0);
            found.entry(name).or_insert((last, false));
        }
    }
    let is_ahead = |(name, dumped): (&String, &u64)| found.get(name).is_some_and(|(last, _)| last > dumped);
    let hint = match has_other_tables && !may_be_ahead && compared.iter().any(is_ahead) {
        true => " (--keep-producers lets in those whose later batches all went to other tables)",
        false => "",
    };
    check_numbers(&compared, &found, may_be_ahead).with_context(|| format!("{PRODUCERS_FAILED}{hint}"))?;
    for (name, dumped) in &numbers {
        if let Some((last, _)) = found.get(name).filter(|(last, _)| last > dumped) {
            let name = spelled(name);
            remark!("Producer {name} stays at number {last}, though the {noun} has its batches only up to {dumped}");
        }
    }
    // What exists already may have been granted to others than the backup's users.
    if matches!(source, Source::Backup(_)) && !restored.is_repeat && !refills.is_empty() && !was_read_back {
        let names = Vec::from_iter(steps.iter().filter_map(existing).filter(|it| it.noun.is_none()).map(|it| &it.name));
        client
            .act_anywhere("revoke for restore", serde_json::json!(names))
            .await
            .context("cannot revoke the grants")?;
    }
    // Before any producer is held back, so that no earlier restore's receipt lets it go.
    for (table, load) in &refills {
        Refills::begin(&mut client, table, load).await.context("cannot record that the restore has begun")?;
    }
    // Before any row, so that a producer which starts too early is refused, and doubles none.
    if !was_read_back {
        hold_back(&mut client, &unknown).await?;
    }
    let mut read_back = BTreeSet::new();
    let mut fill = async |client: &mut Client, step: &Step, oid: &str, restored: &mut Restored| {
        let table = Definition { oid: oid.to_owned(), ..step.definition.clone() };
        match restore.table(client, &table, was_read_back).await {
            Ok(load) => _ = read_back.insert(load),
            Err(error) if error.is::<Changed>() && tables_are_in_use => {
                remark!(
                    "{} does not hold what the {noun} holds, as it was written to after it was restored",
                    table.name
                );
                restored.flawed.push(table.name);
            }
            Err(ref error) if let Some(unread) = error.downcast_ref::<Unread>() => {
                remark!("{}: {unread}. Another run tries again", table.name);
                read_back.insert(unread.load.clone());
                restored.flawed.push(table.name);
            }
            Err(error) if error.is::<Stopped>() => {
                remark!("{error:#}");
                restored.missing.push(table.name);
            }
            Err(error) => return Err(error),
        }
        Ok(())
    };
    // Tables with rows come first. If one has changed, this run must fail before it stops producers that are at work.
    for (step, existing) in begun.iter().filter_map(|step| Some((step, existing(step)?))) {
        fill(&mut client, step, &existing.oid, &mut restored).await?;
    }
    let lacks_any = steps.iter().any(|step| step.is_run && existing(step).is_none());
    if !was_read_back || lacks_any || client.last_saved(&restored.finished).await? == 0 {
        last_begun.begin(&mut client, identity).await?;
        restored.is_under_way = true;
        restored.begun_anew.set(&mut client, has_ended && !restored.is_repeat).await?;
    }
    if !was_read_back && !empty.is_empty() {
        hold_back(&mut client, &known).await?;
    }
    let (early, late): (Vec<_>, Vec<_>) =
        steps.iter().partition(|step| step.definition.is_table || step.definition.precedes_tables());
    for step in early {
        restored.create(&client, step, existing(step).is_some(), source).await;
    }
    let created = definitions(&mut client).await?;
    if restored.is_under_way && created.iter().any(|it| tables.iter().any(|step| it.is_same(&step.definition))) {
        last_begun.note_tables(&mut client, identity).await?;
    }
    for step in empty {
        if !restored.missing.contains(&step.definition.name) {
            let table = created.iter().find(|it| it.is_same(&step.definition));
            let table = table.with_context(|| format!("{} has just been dropped", step.definition.name))?;
            fill(&mut client, step, &table.oid, &mut restored).await?;
        }
    }
    restored.has_all_rows = restored.missing.is_empty();
    if restored.has_all_rows {
        // Any sooner, the restored rows would be late. Any later, a producer's late rows would not be.
        if let Some(times) = event_times {
            client.act_anywhere("restore event times", times).await.context("cannot restore the watermarks")?;
        }
        let receipt = restore.receipt(if was_read_back { &loads } else { &read_back });
        set_numbers(&mut client, &[(receipt, 1)].into(), true).await.context(PRODUCERS_FAILED)?;
        set_numbers(&mut client, &numbers, true).await.context(PRODUCERS_FAILED)?;
    }
    for step in late {
        // Another run could no longer fill its table.
        if step.closes.is_some() && !restored.has_all_rows && existing(step).is_none() {
            restored.missing.push(step.definition.name.clone());
            continue;
        }
        restored.create(&client, step, existing(step).is_some(), source).await;
    }
    for view in set_aside.into_iter().filter(|view| !present.iter().any(|it| it.is_same(view) && !it.is_set_aside)) {
        remark!("{} was set aside, so it is not created\n{};", view.name, view.statement());
        restored.flawed.push(view.name);
    }
    Ok(restored)
}

impl Restored {
    pub fn needs_another_run(&self) -> bool {
        !self.missing.is_empty()
    }

    async fn awaits_mending(&self, client: &mut Client) -> Result<bool> {
        Ok(client.last_saved(&self.ended_flawed).await? > 0 && client.last_saved(&self.finished).await? == 0)
    }

    /// Takes a step, unless what it creates `exists`, and notes how that falls short.
    async fn create(&mut self, client: &Client, step: &Step, exists: bool, source: &Source<'_>) {
        let Step { definition, is_run, flaw, .. } = step;
        let name = &definition.name;
        let mut outcome = Ok(());
        if *is_run && !exists {
            say!("Creating {name}");
            // A backup brings its own grants.
            let statement = match source {
                Source::Backup(_) => format!("UNGRANTED {}", definition.statement()),
                Source::Dump(_) => definition.statement(),
            };
            let creating = async { client.session().await?.execute_unless_silent(&statement).await };
            outcome = creating.await.map(drop);
        }
        let failed = format!("cannot create {name} by its statement in {}", source.manifest());
        let is_salvaged = *is_run && (definition.is_table || definition.noun.is_some());
        match (outcome, flaw) {
            (Ok(()), None) => {}
            (Ok(()), Some(Flaw { why, statement, lacks })) if is_salvaged => {
                remark!("{failed}: {why}. It is restored without {}\n{statement};", lacks.join(", "));
                self.flawed.push(name.clone());
            }
            (Ok(()), Some(_)) if *is_run || exists && !definition.is_table => {}
            (_, Some(Flaw { why, statement, .. })) if !is_salvaged => {
                remark!("{failed}: {why}\n{statement};");
                // Its producers must not go on without its rows.
                (if definition.is_table { &mut self.missing } else { &mut self.flawed }).push(name.clone());
            }
            (outcome, _) => {
                outcome.err().inspect(|error| remark!("{failed}: {error:#}\n{};", definition.statement()));
                self.missing.push(name.clone());
            }
        }
    }

    /// Ends the restore, unless another run could bring more. Fails unless all is as it was.
    pub async fn finish(mut self, client: &mut Client) -> Result<()> {
        ensure!(
            self.missing.is_empty(),
            "all is restored but {}. Run this again. Until it has ended, dumps and backups are refused. To give it up, \
             DROP PRODUCER {}",
            [self.missing, self.flawed].concat().join(", "),
            spelled(MARK)
        );
        self.begun_anew.set(client, false).await?;
        if self.is_under_way {
            LastBegun::read(client).await?.require(self.identity)?;
            let outcome = if self.flawed.is_empty() { self.finished } else { self.ended_flawed };
            let marks = [(outcome, 1), (MARK.to_owned(), 1)].into();
            set_numbers(client, &marks, true).await.context("cannot record that the restore has ended")?;
        }
        ensure!(
            self.flawed.is_empty(),
            "all is restored but for what is said above of {}. Mend that yourself, and grant the rights on what you create",
            self.flawed.join(", ")
        );
        Ok(())
    }
}
