//! Answers "why am I behind?": what is wrong with the cluster, where, and what to do about it.
//!
//! A tick is as slow as its slowest part, and every node waits for that part, so all nodes look equally late. The cause
//! is what the ticks' critical paths spent most time on.

use std::collections::BTreeMap;

use node::{Awaited, NodeStatus, Sample, Severity, Status, Wait};
use serde::Serialize;

use super::ConnectorRow;
use super::survey::{Arrangement, Survey, Worker};
use super::views::State;

/// The cluster is behind when its freshness has been over this for most of the last few seconds.
const BEHIND_MS: f64 = 1000.0;
const RECENT_SAMPLES: usize = 3;
/// For this long after a pause, being behind is put down to the pause.
const CATCH_UP_SAMPLES: usize = 10;
const FULL_SHARE: f64 = 0.9;
const MEMORY_SHARE: f64 = 0.7;
/// Below this, a worker's unmerged updates are not worth a word.
const MIN_BACKLOG_BYTES: u64 = 64 << 20;
/// A source or a sink is behind with more lag than this.
const CONNECTOR_BEHIND_MS: u64 = 5000;
const NAMES_LISTED: usize = 3;

#[derive(Debug, Serialize)]
pub struct Finding {
    pub severity: Severity,
    pub what: String,
    /// Where it is, and what to do.
    pub detail: String,
}

/// The worst first. If nothing is wrong, the first says so.
pub fn of(
    cluster: &Status,
    survey: &Survey,
    samples: &[Sample],
    [sources, sinks]: [&[ConnectorRow]; 2],
) -> Vec<Finding> {
    let mut findings = Vec::from_iter(availability(cluster).into_iter().chain(foreign_nodes(cluster)));
    findings.extend(stragglers(cluster, survey));
    findings.extend(lateness(survey, samples).filter(|_| cluster.ready));
    findings.extend(
        [members(cluster, survey), late_workers(survey), memory(survey), merging(survey)].into_iter().flatten(),
    );
    findings.extend(zones(cluster));
    findings.extend(arrangements(survey, is_idle(samples)));
    findings.extend(set_aside(survey));
    findings.extend(connectors("Source", sources).chain(connectors("Sink", sinks)));
    findings.sort_by_key(|finding| std::cmp::Reverse(finding.severity));
    if findings.iter().all(|finding| finding.severity < Severity::Warning) {
        findings.insert(0, all_is_well(survey, samples));
    }
    findings
}

fn finding(severity: Severity, what: impl Into<String>, detail: impl Into<String>) -> Finding {
    Finding { severity, what: what.into(), detail: detail.into() }
}

fn is_idle(samples: &[Sample]) -> bool {
    last(samples, RECENT_SAMPLES).iter().all(|sample| sample.updates_per_s == 0.0)
}

fn all_is_well(survey: &Survey, samples: &[Sample]) -> Finding {
    if is_idle(samples) {
        return finding(Severity::Good, "Idle and up to date", "No updates are arriving.");
    }
    let freshness_ms = last(samples, RECENT_SAMPLES).iter().map(|sample| sample.freshness_ms).fold(0.0, f64::max);
    let busiest = percent(survey.workers.iter().map(|worker| worker.busy_share).fold(0.0, f64::max));
    let detail =
        format!("Every write is in its views within {freshness_ms:.0} ms. The busiest worker is {busiest} busy.");
    finding(Severity::Good, "Keeping up", detail)
}

fn set_aside(survey: &Survey) -> Option<Finding> {
    let views = survey.views.iter().filter_map(|view| Some((view.name.as_str(), view.set_aside.as_ref()?)));
    let (names, reasons): (Vec<_>, Vec<_>) = views.unzip();
    Some(finding(Severity::Critical, format!("{} can't be read", listed(&names)), *reasons.first()?))
}

/// One for each that is not keeping up, so the cluster is never called up to date beside it.
fn connectors(noun: &str, rows: &[ConnectorRow]) -> impl Iterator<Item = Finding> {
    rows.iter().filter_map(move |row| {
        let lag = format!("Its oldest change has waited {} s.", row.lag_ms.unwrap_or(0) / 1000);
        let (severity, how, advice) = match row.state {
            "running" if row.lag_ms <= Some(CONNECTOR_BEHIND_MS) => return None,
            "running" => (Severity::Warning, "is behind", lag),
            "stopped" => (Severity::Critical, "has stopped", lag),
            "degraded" => (Severity::Critical, "has stopped a table", lag),
            "paused" => {
                (Severity::Warning, "is paused", format!("ALTER {} ... RESUME starts it.", noun.to_uppercase()))
            }
            "retrying" => (Severity::Warning, "is failing, and tries again", lag),
            "stalled" => (Severity::Warning, "is stalled", lag),
            "migrating" => (Severity::Warning, "is bringing a table up to date", lag),
            "snapshotting" => (Severity::Warning, "is taking its snapshot", row.position.clone().unwrap_or_default()),
            _ => (Severity::Warning, "is starting", "It has yet to report.".to_owned()),
        };
        Some(finding(severity, format!("{noun} {} {how}", row.name), row.error.clone().unwrap_or(advice)))
    })
}

fn foreign_nodes(cluster: &Status) -> Option<Finding> {
    let names = Vec::from_iter(cluster.foreign_nodes.iter().map(String::as_str));
    (!names.is_empty()).then(|| {
        let detail = format!(
            "Turned away: {}. If this cluster was founded by seeds that had lost their disks, the old cluster's data is \
             there, so keep it. Otherwise check --dir and --seeds.",
            listed(&names)
        );
        finding(Severity::Warning, "A node of another cluster has called", detail)
    })
}

fn availability(cluster: &Status) -> Option<Finding> {
    let why = format!("Waiting, because {}.", cluster.waiting.as_deref().unwrap_or("shards are being loaded"));
    if !cluster.missing.is_empty() {
        let what = format!("No good copy of {} can be reached", counted(cluster.missing.len(), "shard"));
        Some(finding(Severity::Critical, what, "Nothing commits until one can. Bring back a node that held them."))
    } else if !cluster.ready {
        Some(finding(Severity::Critical, "Ticks have stopped", why))
    } else {
        cluster.waiting.as_ref().map(|_| finding(Severity::Critical, "Writes are refused", why))
    }
}

/// One that was shed and has since stopped is only down.
fn stragglers(cluster: &Status, survey: &Survey) -> Option<Finding> {
    let is_down = |address: &str| survey.nodes.iter().any(|node| node.address == address && !node.up && !node.shed);
    let alive = Vec::from_iter(cluster.stragglers.iter().filter(|straggler| !is_down(&straggler.address)));
    let first = alive.first()?;
    let alike = alive.iter().filter(|straggler| straggler.shed == first.shed);
    let names = listed(&Vec::from_iter(alike.map(|straggler| straggler.address.as_str())));
    let what = format!("{}: {names}", if first.shed { "Left out for holding ticks up" } else { "Holding ticks up" });
    Some(finding(Severity::Warning, what, format!("{}: {}. {}.", first.address, first.cause, first.remedy)))
}

fn lateness(survey: &Survey, samples: &[Sample]) -> Option<Finding> {
    let late = last(samples, RECENT_SAMPLES).iter().filter(|sample| sample.freshness_ms > BEHIND_MS);
    let is_behind = 2 * late.count() > RECENT_SAMPLES;
    if !is_behind && survey.workers.iter().all(|worker| worker.busy_share < FULL_SHARE) {
        return None;
    }
    let (cause, detail) = cause_of_lateness(survey, samples);
    Some(finding(Severity::Warning, format!("{}: {cause}", if is_behind { "Behind" } else { "At its limit" }), detail))
}

fn cause_of_lateness(survey: &Survey, samples: &[Sample]) -> (&'static str, String) {
    if let Some(memory) = memory(survey) {
        return ("writes are held back for want of memory", memory.detail);
    }
    let is_lagging = last(samples, RECENT_SAMPLES).iter().any(|sample| sample.lagging_ms > BEHIND_MS);
    let behind = survey.views.iter().filter(|view| matches!(view.state, State::Lagging | State::Building));
    let names = Vec::from_iter(behind.map(|view| view.name.as_str()));
    if is_lagging && !names.is_empty() {
        let advice =
            "Reads of it wait. EXPLAIN ANALYZE VIEW says what it costs. Add nodes, make it cheaper, or pause it.";
        return ("a view lags", format!("{}. {advice}", listed(&names)));
    }
    let recent = last(samples, CATCH_UP_SAMPLES);
    let has_paused = recent.iter().any(|sample| sample.ticks == 0 && sample.stalled_ms > 2.0 * longest_tick_ms(recent));
    let (cause, node, share) = longest_wait(samples).unwrap_or((Awaited::Generation, "", 1.0));
    let detail = |advice| format!("{node} took {} of the slowest ticks' time. {advice}", percent(share));
    match cause {
        Awaited::Disk => ("a disk is slow", detail("Give it a faster disk, or drain it.")),
        _ if has_paused || cause == Awaited::Generation => {
            ("catching up after a pause", "Input piled up while ticks had stopped.".into())
        }
        Awaited::ColdRows => (
            "workers are waiting for rows on disk",
            detail("Give the nodes more --memory or faster disks, or add nodes."),
        ),
        Awaited::Core => {
            ("workers are waiting for cores", detail("Stop what else runs on its machine, or run fewer workers there."))
        }
        Awaited::Link => ("ticks are waiting for the network", detail("Check its links.")),
        Awaited::Commit => ("ticks are waiting for the commit", detail("Check the voters' disks and links.")),
        _ => busy_workers(survey),
    }
}

/// What the latest seconds' slowest ticks waited for most, the node that had most of that, and its share of all their time.
/// A link counts for both its ends. Waits for an opening or an earlier tick only follow from the others.
fn longest_wait(samples: &[Sample]) -> Option<(Awaited, &str, f64)> {
    let latest = samples.iter().rev().filter(|sample| sample.ticks > 0).take(RECENT_SAMPLES);
    let is_cause = |wait: &&Wait| !matches!(wait.cause, Awaited::Queue | Awaited::EarlierTick | Awaited::View);
    let (mut by_cause, mut by_node) = (BTreeMap::<_, f64>::new(), BTreeMap::<_, f64>::new());
    for wait in latest.flat_map(|sample| &*sample.waits).filter(is_cause) {
        *by_cause.entry(wait.cause).or_default() += wait.ms;
        for node in wait.node.iter().chain(&wait.peer) {
            *by_node.entry((wait.cause, node.as_str())).or_default() += wait.ms;
        }
    }
    let (&cause, &cause_ms) = by_cause.iter().max_by(|one, other| one.1.total_cmp(other.1))?;
    let nodes = by_node.into_iter().filter(|((of, _), _)| *of == cause).map(|((_, node), ms)| (node, ms));
    let (node, ms) = nodes.max_by(|one, other| one.1.total_cmp(&other.1)).unwrap_or(("The cluster", cause_ms));
    Some((cause, node, ms / by_cause.values().sum::<f64>()))
}

fn busy_workers(survey: &Survey) -> (&'static str, String) {
    let mut workers = Vec::from_iter(&survey.workers);
    workers.sort_by(|one, other| one.busy_share.total_cmp(&other.busy_share));
    let usual = workers.get(workers.len().saturating_sub(1) / 2).map_or(0.0, |median| median.busy_share);
    match workers.last().filter(|busiest| busiest.busy_share > 2.0 * usual) {
        Some(busiest) => {
            let (most, usual) = (percent(busiest.busy_share), percent(usual));
            let advice = "Look for a hot key, and spread producers over all nodes.";
            (
                "one worker has most of the work",
                format!("{} is {most} busy, and the median {usual}. {advice}", name(busiest)),
            )
        }
        None => (
            "all workers are busy",
            format!("The median worker is {} busy. Add nodes, or drop a view.", percent(usual)),
        ),
    }
}

/// A second with no commit is a pause only if ticks don't simply take that long.
fn longest_tick_ms(samples: &[Sample]) -> f64 {
    samples.iter().map(|sample| sample.computing_ms + sample.saving_ms + sample.committing_ms).fold(0.0, f64::max)
}

fn members(cluster: &Status, survey: &Survey) -> Option<Finding> {
    let addresses = |is: fn(&NodeStatus) -> bool| {
        Vec::from_iter(survey.nodes.iter().filter(|node| is(node)).map(|node| node.address.as_str()))
    };
    let (down, draining) = (addresses(|node| !node.up && !node.shed), addresses(|node| node.draining));
    let short = format!("Shards short of copies: {} of {}.", cluster.shards_short_of_copies, cluster.shards);
    match (&down[..], cluster.shards_short_of_copies) {
        ([], 0) if draining.is_empty() => (cluster.shards_moving > 0).then(|| {
            finding(
                Severity::Notice,
                "Rebalancing",
                format!("{} still to move.", counted(cluster.shards_moving, "shard")),
            )
        }),
        ([], 0) => Some(finding(Severity::Notice, "Draining", format!("Shards are moving off {}.", listed(&draining)))),
        ([], _) => Some(finding(Severity::Warning, "Repairing", format!("{short} They are being filled."))),
        (_, shards_short) => {
            let copies = if shards_short > 0 { &short } else { "Every shard has all its copies." };
            let detail =
                format!("No answer from {}. {copies} Start it again, or drain it to forget it.", listed(&down));
            Some(finding(Severity::Warning, format!("{} down", counted(down.len(), "node")), detail))
        }
    }
}

/// While copies are being filled or moved, [`members`] says so, and they may well end up apart.
fn zones(cluster: &Status) -> Option<Finding> {
    let is_at_rest = cluster.shards_moving == 0 && cluster.shards_being_copied == 0;
    (cluster.shards_in_one_zone > 0 && is_at_rest).then(|| {
        let detail = format!(
            "{} of {} shards have all their copies in one zone. Give the zones about equal numbers of machines.",
            cluster.shards_in_one_zone, cluster.shards
        );
        finding(Severity::Warning, "Would not outlive a zone", detail)
    })
}

fn late_workers(survey: &Survey) -> Option<Finding> {
    let late = survey.workers.iter().filter(|worker| worker.late);
    let names = Vec::from_iter(late.map(|Worker { worker, node, .. }| format!("worker {worker} of {node}")));
    let names = Vec::from_iter(names.iter().map(String::as_str));
    (!names.is_empty()).then(|| {
        let detail = format!("The figures of {} are old. If that lasts, start the node again.", listed(&names));
        finding(Severity::Warning, format!("No answer from {}", counted(names.len(), "worker")), detail)
    })
}

fn memory(survey: &Survey) -> Option<Finding> {
    let share = |node: &NodeStatus| Some(node.resident_bytes as f64 / node.memory_limit_bytes? as f64);
    let shares = survey.nodes.iter().filter_map(|node| Some((share(node)?, &node.address)));
    let (share, address) =
        shares.max_by(|one, other| one.0.total_cmp(&other.0)).filter(|most| most.0 > MEMORY_SHARE)?;
    let detail = format!("{address} uses {} of its limit. Add nodes, or delete rows or views.", percent(share));
    Some(finding(Severity::Warning, "Memory is running out", detail))
}

fn merging(survey: &Survey) -> Option<Finding> {
    let excess_bytes = |worker: &&Worker| worker.stored_bytes.saturating_sub(3 * worker.live_bytes);
    let worker =
        survey.workers.iter().max_by_key(excess_bytes).filter(|most| excess_bytes(most) > MIN_BACKLOG_BYTES)?;
    let times = worker.stored_bytes as f64 / worker.live_bytes.max(1) as f64;
    let detail =
        format!("{} stores {times:.1} times what is live. A slow reader may be holding an old time.", name(worker));
    Some(finding(Severity::Warning, "Merging is behind", detail))
}

/// Under load some rows are always negative for a moment, their retractions having come first.
fn arrangements(survey: &Survey, is_idle: bool) -> impl Iterator<Item = Finding> {
    let named = |is: fn(&Arrangement) -> bool| {
        let names = survey.arrangements.iter().filter(|each| is(each)).filter_map(|each| each.relation.as_deref());
        Some(listed(&Vec::from_iter(names))).filter(|names| !names.is_empty())
    };
    let trailing = named(|each| each.trailing).map(|names| {
        finding(Severity::Notice, format!("Building or catching up: {names}"), "Its readers wait. Other views don't.")
    });
    let negative = named(|each| each.negative_rows > 0 && each.inputs.is_empty()).filter(|_| is_idle).map(|names| {
        let detail = "Rows were retracted more often than inserted. SELECT * FROM negative_rows('table') lists them.";
        finding(Severity::Notice, format!("Negative rows in {names}"), detail)
    });
    let failed = survey.arrangements.iter().find_map(|each| {
        let users = Vec::from_iter(each.used_by.iter().map(String::as_str));
        Some(finding(Severity::Critical, format!("{} can't be read", listed(&users)), each.failure.clone()?))
    });
    [trailing, negative, failed].into_iter().flatten()
}

fn last(samples: &[Sample], count: usize) -> &[Sample] {
    &samples[samples.len().saturating_sub(count)..]
}

fn name(worker: &Worker) -> String {
    format!("Worker {} of {}", worker.worker, worker.node)
}

fn percent(share: f64) -> String {
    format!("{:.0}%", 100.0 * share)
}

fn counted(count: usize, noun: &str) -> String {
    format!("{count} {noun}{}", if count == 1 { "" } else { "s" })
}

fn listed(names: &[&str]) -> String {
    match names.split_at_checked(NAMES_LISTED) {
        Some((first, rest @ [_, ..])) => format!("{} and {} more", first.join(", "), rest.len()),
        _ => names.join(", "),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Four nodes of one worker, each given as its share of time with work. Ticks wait most for `cause` at the third.
    fn verdict(freshness_ms: f64, busy_shares: [f64; 4], cause: Awaited) -> String {
        let mut survey = Survey::default();
        for (index, busy_share) in busy_shares.into_iter().enumerate() {
            let address = format!("host:{index}");
            survey.workers.push(Worker { node: address.clone(), busy_share, ..Worker::default() });
            survey.nodes.push(NodeStatus { address, up: true, ..NodeStatus::default() });
        }
        let host = |index: u32| Some(format!("host:{index}"));
        let wait = |cause, node, peer, ms| Wait { cause, node, peer, ms };
        let [one_way, back] = match cause {
            Awaited::Link => [wait(cause, host(2), host(0), 30.0), wait(cause, host(1), host(2), 30.0)],
            _ => [wait(cause, host(2), None, 50.0), wait(cause, host(1), None, 10.0)],
        };
        let waits =
            [wait(Awaited::Queue, None, None, 900.0), one_way, back, wait(Awaited::Commit, host(0), None, 40.0)];
        let sample = Sample { freshness_ms, updates_per_s: 1e6, ticks: 2, waits: waits.into(), ..Sample::default() };
        let samples = vec![sample; 20];
        let first = of(&Status { ready: true, ..Status::default() }, &survey, &samples, [&[], &[]]).remove(0);
        format!("{}. {}", first.what, first.detail)
    }

    #[test]
    fn the_old_figures_of_a_late_worker_do_not_say_that_all_is_well() {
        let survey = Survey { workers: vec![Worker { late: true, ..Worker::default() }], ..Survey::default() };
        assert_eq!(
            of(&Status { ready: true, ..Status::default() }, &survey, &[], [&[], &[]])[0].what,
            "No answer from 1 worker"
        );
    }

    #[test]
    fn lateness_is_put_down_to_its_cause_and_its_place() {
        use Awaited::{Computing, Core, Disk, Link};
        let (idle, busy) = (0.1, 0.95);
        for (freshness_ms, busy_shares, cause, beginning) in [
            (200.0, [idle; 4], Disk, "Keeping up"),
            (200.0, [busy; 4], Computing, "At its limit: all workers are busy"),
            (2000.0, [busy; 4], Computing, "Behind: all workers are busy"),
            (
                2000.0,
                [idle, idle, busy, idle],
                Computing,
                "Behind: one worker has most of the work. Worker 0 of host:2",
            ),
            (2000.0, [busy; 4], Core, "Behind: workers are waiting for cores. host:2 took 50%"),
            (2000.0, [idle; 4], Disk, "Behind: a disk is slow. host:2 took 50%"),
            (2000.0, [idle; 4], Link, "Behind: ticks are waiting for the network. host:2 took 60%"),
        ] {
            let verdict = verdict(freshness_ms, busy_shares, cause);
            assert!(verdict.starts_with(beginning), "{verdict}");
        }
    }
}
