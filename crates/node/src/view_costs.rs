//! `EXPLAIN ANALYZE` of a view: what each of its arrangements has cost, on all workers together.

use std::collections::BTreeMap;

use repr::ArrangementId;

use crate::status::{ArrangementStatus, Status};

/// A remark on each of `arrangements` that is no table, and the lines that follow the plan.
pub(crate) fn remarks(
    status: &Status,
    plan: &dataflow::Plan,
    arrangements: &[ArrangementId],
) -> (BTreeMap<ArrangementId, String>, Vec<String>) {
    let mut parts = BTreeMap::<&str, Vec<&ArrangementStatus>>::new();
    for part in status.nodes.iter().flat_map(|node| &node.workers).flat_map(|worker| &worker.arrangements) {
        parts.entry(&part.id).or_default().push(part);
    }
    let derived = arrangements.iter().filter_map(|&id| {
        let operations = plan.arrangement(id)?.operations()?.join(", ");
        Some((id, operations, parts.get(id.to_string().as_str())?))
    });
    let derived = Vec::from_iter(derived);
    let cpu_seconds = |parts: &[&ArrangementStatus]| parts.iter().map(|part| part.cpu_seconds).sum::<f64>();
    let all_seconds: f64 = derived.iter().map(|(.., parts)| cpu_seconds(parts)).sum();
    let percent = |seconds: f64, of: f64| format!("{:.0}%", 100.0 * seconds / of.max(f64::MIN_POSITIVE));
    let remark = |(id, operations, parts): &(ArrangementId, String, &Vec<&ArrangementStatus>)| {
        let (seconds, sum) =
            (cpu_seconds(parts), |of: fn(&ArrangementStatus) -> u64| parts.iter().map(|it| of(it)).sum::<u64>());
        let busiest = parts.iter().map(|part| part.cpu_seconds).fold(0.0, f64::max);
        let lag_ms = parts.iter().filter(|part| part.trailing).filter_map(|part| part.lag_ms).max();
        let text = format!(
            "{operations}: {seconds:.3} s of CPU ({} of the view, {} of it on one worker), {:.2} cores now, \
             work of {} updates, keeps {} updates in {} bytes{}",
            percent(seconds, all_seconds),
            percent(busiest, seconds),
            parts.iter().map(|part| part.cpu_share).sum::<f64>(),
            sum(|part| part.work_updates),
            sum(|part| part.stored_updates),
            sum(|part| part.stored_bytes),
            lag_ms.map(|lag_ms| format!(", {lag_ms} ms behind")).unwrap_or_default(),
        );
        (*id, text)
    };
    let costliest = derived.iter().max_by(|(.., left), (.., right)| cpu_seconds(left).total_cmp(&cpu_seconds(right)));
    let mut summary = vec![format!("CPU: {all_seconds:.3} s since the nodes started, without merges")];
    summary.extend(costliest.map(|(id, operations, _)| format!("Costliest: {id} ({operations})")));
    (derived.iter().map(remark).collect(), summary)
}
