// The workers as three heat maps. A worker is in the same spot in each, beside the others of its node.
// Cells shrink as the cluster grows, and each map names its worst worker, so that one in a thousand is still found.

import { bytes, count, counted, duration, element, explain, find, median, most, percent } from "./page.js";

const MAP_HEIGHT = 150;
const LARGEST_CELL = 62;
const LEAST_CELL_WITH_TEXT = 44;
const STEPS = 8;

/** Small arrangements are never worth merging, so they count as if they were this large. */
const LEAST_LIVE_BYTES = 1 << 20;
const backlog = (worker) => Math.max(1, worker.stored_bytes / Math.max(worker.live_bytes, LEAST_LIVE_BYTES));
const times = (ratio) => `${ratio.toFixed(1)}×`;

function measures(workers) {
  const stored = (worker) => worker.stored_bytes;
  // Workers that are even lie low on the scale, so that only one that holds more than its share stands out.
  const fullest = Math.max(most(workers, stored), 2.5 * median(workers, stored), LEAST_LIVE_BYTES);
  return [
    { name: "CPU", value: (worker) => worker.cpu_share, from: 0, to: 1, format: percent },
    { name: "Memory", value: stored, from: 0, to: fullest, format: bytes },
    { name: "Merge backlog", note: "stored ÷ live", value: backlog, from: 1, to: 3, format: times },
  ];
}

/** Every node's workers in order. A node that is down says nothing of its own, and is given the usual number. */
function seats(survey) {
  const byNode = new Map(survey.nodes.map((node) => [node.address, []]));
  survey.workers.forEach((worker) => byNode.get(worker.node).push(worker));
  const usual =
    median(
      [...byNode.values()].filter((own) => own.length),
      (own) => own.length,
    ) || 1;
  return survey.nodes.flatMap((node) => {
    const own = node.up ? byNode.get(node.address) : Array(usual).fill(null);
    return own.map((worker) => ({ node, worker }));
  });
}

/** The largest cells that fit, in rows that hold whole nodes where they can. */
function layout(cells, width, workersEach) {
  for (let size = LARGEST_CELL; ; size--) {
    const fitting = Math.max(1, Math.floor(width / size));
    const columns = fitting - (fitting >= workersEach ? fitting % workersEach : 0);
    if (size <= 3 || Math.ceil(cells / columns) * size <= MAP_HEIGHT) return { size, columns };
  }
}

function describe({ node, worker }) {
  if (!worker) return [`${node.address} is down`, ["Machine", node.machine]];
  return [
    `Worker ${worker.worker} of ${node.address}`,
    ["Machine", node.machine],
    ["CPU", percent(worker.cpu_share)],
    ["Has work", percent(worker.busy_share)],
    ["Stored", `${bytes(worker.stored_bytes)}, ${count(worker.stored_updates)} updates`],
    ["On disk", `${bytes(worker.cold_bytes)}, waited for ${Math.round(100 * worker.disk_wait_share)}% of the time`],
    ["Live", bytes(worker.live_bytes)],
    ["Longest step", duration(worker.longest_step_ms)],
  ];
}

function heat(share, text) {
  const position = Math.min(share, 0.999) * (STEPS - 1);
  const [step, cell] = [Math.floor(position), element(share > 0.65 ? "i.bright" : "i", text)];
  cell.style.background = `color-mix(in oklab, var(--heat${step}), var(--heat${step + 1}) ${percent(position - step)})`;
  return cell;
}

function map({ name, note, value, from, to, format }, all, workers, { size, columns }) {
  const text = (words) => size >= LEAST_CELL_WITH_TEXT && words.replace(" ", "\n");
  const cells = all.map(({ worker }) =>
    worker ? heat((value(worker) - from) / (to - from), text(format(value(worker)))) : element("i.down", text("down")),
  );
  const gap = size > 20 ? 3 : 1;
  const grid = element("div.cells", cells);
  Object.assign(grid.style, {
    gridTemplateColumns: `repeat(${columns}, ${size - gap}px)`,
    gridAutoRows: `${size - gap}px`,
    gap: `${gap}px`,
  });
  explain(grid, ({ target }) => (cells.includes(target) ? describe(all[cells.indexOf(target)]) : null));

  const worst = workers.reduce((worst, worker) => (value(worker) > value(worst) ? worker : worst), workers[0]);
  const ramp = element(
    "span.ramp",
    Array.from({ length: STEPS }, (_, index) => heat(index / (STEPS - 1))),
  );
  return element(
    "div.map",
    element("h3", name, note && element("small", note), element("span.scale", format(from), ramp, format(to))),
    grid,
    worst &&
      element(
        "p",
        "Median ",
        element("b", format(median(workers, value))),
        ", most ",
        element("b", format(value(worst))),
        ` on ${worst.node}`,
      ),
  );
}

export function drawWorkers(survey) {
  const [maps, all, { workers }] = [find("#workers .maps"), seats(survey), survey];
  const widths = getComputedStyle(maps).gridTemplateColumns.split(" ").map(parseFloat);
  const fit = layout(all.length, widths[0], most(workers, (worker) => worker.worker) + 1);
  find("#workers h2 small").textContent =
    `${counted(workers.length, "worker")} on ${counted(survey.nodes.filter((node) => node.up).length, "node")}`;
  maps.replaceChildren(...measures(workers).map((measure) => map(measure, all, workers, fit)));
}
