// What the slowest tick of each second waited for, added up by cause and node.

import { counted, duration, element, find, meter, most, percent, sum, table } from "./page.js";

const LATE_MS = 1000;
const MOST_ROWS = 6;
const CAUSES = {
  queue: "The tick to open",
  generation: "A change of members",
  earlier_tick: "The tick before",
  computing: "Computing",
  core: "A core",
  cold_rows: "Rows on disk",
  disk: "The log's sync",
  link: "A link",
  commit: "The commit",
  view: "A view that lags",
};

/** If any of the seconds were late, only those count. */
export function drawWaits(samples) {
  const late = samples.filter((sample) => sample.freshness_ms > LATE_MS && sample.waits.length);
  const waits = (late.length ? late : samples).flatMap((sample) => sample.waits);
  const place = ({ node, peer }) => (peer ? `${node ?? "coordinator"} → ${peer}` : (node ?? ""));
  const groups = new Map();
  for (const wait of waits) {
    const key = `${wait.cause} ${place(wait)}`;
    (groups.get(key) ?? groups.set(key, []).get(key)).push(wait);
  }
  const ms = (wait) => wait.ms;
  const row = (group) => {
    const share = sum(group, ms) / sum(waits, ms);
    return [CAUSES[group[0].cause], place(group[0]), [percent(share), meter(share)], duration(most(group, ms))];
  };
  const longest = [...groups.values()].toSorted((a, b) => sum(b, ms) - sum(a, ms)).slice(0, MOST_ROWS);
  find("#waits h2 small").textContent = late.length
    ? `in the ${counted(late.length, "second")} with freshness over ${duration(LATE_MS)}`
    : "none was late; the slowest of each second";
  find("#waits .rows").replaceChildren(
    longest.length
      ? table(["For", "Where", "#Share", "#Longest"], longest.map(row))
      : element("p.empty", "No tick has waited for a millisecond."),
  );
}
