// The first tab: the verdict, the figures behind it, and what has happened.

import { drawChart } from "./chart.js";
import {
  bytes,
  clock,
  count,
  counted,
  duration,
  element,
  find,
  link,
  meter,
  most,
  percent,
  sum,
  table,
} from "./page.js";
import { drawWaits } from "./waits.js";
import { drawWorkers } from "./workers.js";

const MOST_NODES = 8;
const MOST_VIEWS = 8;
const MOST_HOT_KEYS = 6;
const RECENT_SAMPLES = 3;
const waited =
  (...causes) =>
  (sample) =>
    sum(sample.waits, ({ cause, ms }) => (causes.includes(cause) ? ms : 0));
const FRESHNESS = [
  { value: waited("queue", "generation", "earlier_tick"), name: "Queued", colour: "queued" },
  { value: waited("computing"), name: "Computing", colour: "computing" },
  { value: waited("core"), name: "Cores", colour: "starved" },
  { value: waited("disk", "cold_rows"), name: "Disks", colour: "saving" },
  { value: waited("link"), name: "Links", colour: "sending" },
  { value: waited("commit"), name: "Committing", colour: "committing" },
  { value: waited("view"), name: "A view lags", colour: "lagging" },
  { value: (sample) => sample.stalled_ms, name: "No commit", colour: "stalled" },
];
const RATE = [{ value: (sample) => sample.updates_per_s, name: "Whole cluster", colour: "rate" }];

let spanSeconds = 60;
let drawn = {};

find("#spans").onclick = ({ target }) => {
  spanSeconds = Number(target.value ?? spanSeconds);
  if (drawn.facts) draw(drawn.facts);
};

export function draw(facts) {
  const { samples, events, survey } = facts;
  drawVerdict(facts.findings);
  drawFigures(facts);
  for (const button of find("#spans").children) button.classList.toggle("chosen", Number(button.value) === spanSeconds);
  drawChart(find("#freshness"), {
    samples,
    events,
    spanSeconds,
    series: FRESHNESS,
    format: duration,
    least: 20,
    isRoot: true,
  });
  drawChart(find("#rate"), { samples, events, spanSeconds, series: RATE, format: count, least: 100 });
  drawWaits(samples.slice(-spanSeconds));
  drawEvents(events);
  drawConnectors(facts);
  if (drawn.survey !== survey || drawn.width !== innerWidth) {
    drawWorkers(survey);
    drawViews(survey);
    drawNodes(facts);
    drawHotKeys(survey);
  }
  drawn = { facts, survey, width: innerWidth };
}

function drawVerdict([first, ...others]) {
  const other = ({ severity, what, detail }) => element("li", element(`span.state.${severity}`, what), detail);
  find("#verdict").className = first.severity;
  find("#verdict").replaceChildren(
    element("h1", first.what),
    element("p", first.detail),
    element("ul", others.map(other)),
  );
}

function drawFigures({ cluster, samples, survey }) {
  const [recent, up] = [samples.slice(-RECENT_SAMPLES), survey.nodes.filter((node) => node.up)];
  const mean = (value) => sum(recent, value) / Math.max(recent.length, 1);
  const total = (field) => sum(survey.nodes, (node) => node[field]);
  const views = survey.relations.filter(({ kind }) => kind === "materialized view").length;
  const figure = (name, value, note, amiss) =>
    element(`div.card${amiss ? ".amiss" : ""}`, element("h2", name), element("strong", value), element("p", note));
  const whole = cluster.shards - cluster.shards_short_of_copies;
  const freshnessMs = most(recent, (sample) => sample.freshness_ms);
  find("#figures").replaceChildren(
    figure(
      "Freshness",
      duration(freshnessMs),
      `${count(mean((sample) => sample.ticks))} ticks a second`,
      freshnessMs > 1000,
    ),
    figure(
      "Updates a second",
      count(mean((sample) => sample.updates_per_s)),
      `from ${counted(total("producers"), "producer")}`,
    ),
    figure(
      "Nodes up",
      `${up.length} of ${survey.nodes.length}`,
      `generation ${cluster.generation}`,
      up.length < survey.nodes.length,
    ),
    figure(
      "Shards whole",
      `${whole} of ${cluster.shards}`,
      `with ${cluster.copies} ${cluster.copies === 1 ? "copy" : "copies"} each`,
      whole < cluster.shards,
    ),
    figure(
      "Stored",
      bytes(sum(survey.workers, (worker) => worker.stored_bytes)),
      `${count(sum(survey.workers, (worker) => worker.stored_updates))} updates`,
    ),
    figure("Views", String(views), `with ${counted(total("subscribers"), "subscriber")}`),
  );
}

function drawEvents(events) {
  const item = ({ time, severity, what }) =>
    element(`li.${severity}`, element("time", clock(time)), element("span", what));
  find("#events ol").replaceChildren(...events.toReversed().map(item));
}

/** In a large cluster, only those that are most worth a look. */
function drawNodes({ cluster, survey }) {
  const busiest = new Map();
  survey.workers.forEach(({ node, busy_share }) => busiest.set(node, Math.max(busiest.get(node) ?? 0, busy_share)));
  const concern = (node) => (node.up ? Number(node.draining) + (busiest.get(node.address) ?? 0) : 3);
  const isAll = survey.nodes.length <= MOST_NODES;
  const listed = isAll ? survey.nodes : survey.nodes.toSorted((a, b) => concern(b) - concern(a)).slice(0, MOST_NODES);
  const row = (node) => {
    const isSlow = cluster.stragglers.some(({ address }) => address === node.address);
    const state = node.shed ? "shed" : !node.up ? "down" : isSlow ? "slow" : node.draining && "draining";
    const severity = { shed: "warning", down: "critical", slow: "warning", draining: "notice" }[state] ?? "good";
    const role = state || (node.address === cluster.coordinator && "coordinator");
    const name = [element(`span.state.${severity}`, node.address), role && element("small", role)];
    const [busy, limit] = [busiest.get(node.address) ?? 0, node.memory_limit_bytes];
    const figures = [
      [percent(busy), meter(busy)],
      [bytes(node.resident_bytes), Boolean(limit) && meter(node.resident_bytes / limit)],
      bytes(node.disk_bytes),
      bytes(node.queued_bytes),
      duration(node.last_sync_ms),
    ];
    return [name, node.machine, ...figures.map((figure) => (node.up ? figure : ""))];
  };
  find("#nodes h2 small").textContent = isAll
    ? ""
    : `those that are down or busiest; system.nodes has all ${survey.nodes.length}`;
  find("#nodes .rows").replaceChildren(
    table(["Node", "Machine", "#Busiest worker", "#Memory", "#Disk", "#Queued", "#Last sync"], listed.map(row)),
  );
}

function drawConnectors({ sources, sinks }) {
  const severities = { running: "good", starting: "notice", snapshotting: "notice", stopped: "critical", degraded: "critical" };
  const row = (noun) => (it) => [
    [it.name, element("small", `${it.system} ${noun}`)],
    element(`span.state.${severities[it.state] ?? "warning"}`, it.state),
    it.lag_ms === null ? "" : duration(it.lag_ms),
    count(it.records),
    noun === "source" ? count(it.rejected_records) : "",
    it.error ?? it.position ?? "",
  ];
  const rows = [...sources.map(row("source")), ...sinks.map(row("sink"))];
  find("#connectors").hidden = !rows.length;
  find("#connectors .rows").replaceChildren(
    table(["Name", "State", "#Lag", "#Records", "#Rejected", "Position, or error"], rows),
  );
}

/** The stalest first, and then the costliest. */
function drawViews({ views }) {
  const severities = { current: "good", lagging: "warning", building: "notice", failed: "critical" };
  const staleness = ({ state, lag_ms }) => (state === "failed" || lag_ms === null ? Number.MAX_VALUE : lag_ms);
  const listed = views.toSorted((a, b) => staleness(b) - staleness(a) || b.cpu_share - a.cpu_share);
  const row = ({ name, state, lag_ms, cpu_share, stored_bytes }) => [
    link(`#dataflow/${encodeURIComponent(name)}`, "a", name),
    element(`span.state.${severities[state]}`, state),
    lag_ms === null ? "" : duration(lag_ms),
    cpu_share.toFixed(2),
    bytes(stored_bytes),
  ];
  find("#views h2 small").textContent =
    views.length > MOST_VIEWS ? `the stalest and costliest; system.views has all ${views.length}` : "";
  find("#views .rows").replaceChildren(
    views.length
      ? table(["Name", "State", "#Lag", "#Cores", "#Memory"], listed.slice(0, MOST_VIEWS).map(row))
      : element("p.empty", "There are no materialized views or indexes yet."),
  );
}

function drawHotKeys({ arrangements, hot_keys }) {
  const row = ({ arrangement, relation, key, stored_updates }) => {
    const name = relation ?? arrangements.find(({ id }) => id === arrangement)?.used_by[0] ?? arrangement;
    return [element("code", key), link(`#dataflow/${encodeURIComponent(name)}`, "a", name), count(stored_updates)];
  };
  const rows = hot_keys
    .toSorted((a, b) => b.stored_updates - a.stored_updates)
    .slice(0, MOST_HOT_KEYS)
    .map(row);
  const none = element("p.empty", "No key is large or busy enough to unbalance a worker.");
  find("#hot .rows").replaceChildren(rows.length ? table(["Key", "In", "#Updates"], rows) : none);
}
