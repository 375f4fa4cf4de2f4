// Each view's dataflow: the arrangements that it is made from, left to right, with their sizes and who shares them.

import { bytes, count, counted, element, explain, find, link, meter, most, percent, shape, sum } from "./page.js";

const BOX = { width: 208, height: 84, across: 84, down: 18 };
const GROUPS = { "materialized view": "Views", index: "Indexes", table: "Tables" };

let drawn = {};

export function draw({ survey }, name) {
  if (drawn.survey === survey && drawn.name === name) return;
  drawn = { survey, name };
  const chosen = survey.relations.find((relation) => relation.name === name);
  const shown = survey.arrangements.filter(
    ({ id, used_by }) => !chosen || id === chosen.arrangement || used_by.includes(name),
  );
  drawList(survey, chosen);

  const stored = (arrangements) => bytes(sum(arrangements, (arrangement) => arrangement.stored_bytes));
  const summary = `${counted(shown.length, "arrangement")}, ${stored(shown)}, of which ${stored(shown.filter(isShared))} is shared`;
  find("#graph h2").replaceChildren(chosen?.name ?? "Everything", element("small", summary));
  find("#graph .canvas").replaceChildren(shown.length ? graph(shown) : element("p.empty", "There are no tables yet."));
  // Left alone while it is the same, so that its text can be selected.
  const definition = find("#graph .definition");
  if (definition.querySelector("pre")?.textContent !== chosen?.sql) {
    const follow = () => link(`#sql/${encodeURIComponent(name)}`, "a.button", "Query it");
    definition.replaceChildren(
      ...(chosen ? [element("pre", chosen.sql), chosen.kind === "index" ? "" : follow()] : []),
    );
  }
}

const isShared = (arrangement) => arrangement.used_by.length > 1;

function drawList({ relations, arrangements }, chosen) {
  const sizes = new Map(arrangements.map(({ id, stored_bytes }) => [id, stored_bytes]));
  const item = (relation) =>
    link(
      `#dataflow/${encodeURIComponent(relation.name)}`,
      relation === chosen ? "a.chosen" : "a",
      element("span", relation.name),
      element("small", bytes(sizes.get(relation.arrangement) ?? 0)),
    );
  const groups = Object.entries(GROUPS).flatMap(([kind, heading]) => {
    const members = relations.filter((relation) => relation.kind === kind);
    return members.length ? [element("h2", heading), ...members.map(item)] : [];
  });
  find("#relations").replaceChildren(link("#dataflow", chosen ? "a" : "a.chosen", "Everything"), ...groups);
}

/** A column for each step from the tables. Each box takes the first free row from that of its last input. */
function place(arrangements) {
  const [spots, taken, depths] = [new Map(), new Set(), new Map()];
  arrangements.forEach(({ id, inputs }) =>
    depths.set(
      id,
      most(inputs, (input) => depths.get(input) + 1),
    ),
  );
  const readers = (id) => arrangements.filter(({ inputs }) => inputs.includes(id));
  const visit = ({ id, inputs }, firstRow) => {
    if (spots.has(id) || !inputs.every((input) => spots.has(input))) return;
    // An edge runs along its source's row until the last gap, so the row is kept free that far.
    const [column, reach] = [depths.get(id), most(readers(id), (reader) => depths.get(reader.id) - 1)];
    const cells = (row) =>
      Array.from({ length: Math.max(reach - column, 0) + 1 }, (_, step) => `${column + step},${row}`);
    let row = firstRow;
    while (cells(row).some((cell) => taken.has(cell))) row++;
    cells(row).forEach((cell) => taken.add(cell));
    spots.set(id, { column, row });
    // Those that lead further come last, next to the tables that they are joined with.
    readers(id)
      .toSorted((a, b) => readers(a.id).length - readers(b.id).length)
      .forEach((reader) => visit(reader, row));
  };
  for (const source of arrangements.filter(({ inputs }) => !inputs.length)) {
    visit(
      source,
      most([...spots.values()], ({ row }) => row + 1),
    );
  }
  return (id) => ({
    x: spots.get(id).column * (BOX.width + BOX.across),
    y: spots.get(id).row * (BOX.height + BOX.down),
  });
}

function graph(arrangements) {
  const at = place(arrangements);
  const largest = Math.max(
    1,
    most(arrangements, (arrangement) => arrangement.stored_bytes),
  );
  const names = new Map(arrangements.map(({ id, relation }) => [id, relation]));
  const title = ({ relation, kind, inputs }) =>
    relation ??
    (inputs.length && inputs.every((id) => names.get(id))
      ? `${kind} of ${inputs.map((id) => names.get(id)).join(", ")}`
      : kind);
  const edge = (from, to) => {
    const [x1, y1, x2, y2] = [from.x + BOX.width, from.y + BOX.height / 2, to.x, to.y + BOX.height / 2];
    const [gap, bend] = [x2 - BOX.across, x2 - BOX.across / 2];
    return shape("path", {
      d: `M${x1},${y1} H${gap} C${bend},${y1} ${bend - 6},${y2} ${x2 - 6},${y2} h6 m-6,-4 l6,4 l-6,4`,
    });
  };
  const edges = arrangements.flatMap(({ id, inputs }) => inputs.map((input) => edge(at(input), at(id))));
  const size = {
    width: most(arrangements, ({ id }) => at(id).x) + BOX.width,
    height: most(arrangements, ({ id }) => at(id).y) + BOX.height,
  };
  return element(
    "div.boxes",
    shape("svg", size, ...edges),
    arrangements.map((arrangement) => box(arrangement, title(arrangement), at(arrangement.id), largest)),
  );
}

function box(arrangement, title, { x, y }, largest) {
  const { id, kind, relation, used_by, stored_bytes, stored_updates, hot_keys, trailing, built_share, failure } =
    arrangement;
  const made = element(
    `div.box.${kind === "table" ? "source" : relation ? "named" : "step"}`,
    element("b", title),
    element(
      "p",
      element("span", relation ? kind : id.slice(0, 9)),
      isShared(arrangement) && element("span.tag", `shared by ${used_by.length}`),
      hot_keys > 0 && element("span.tag.hot", `${hot_keys} hot`),
      (failure || trailing) &&
        element("span.tag.hot", failure ? "failed" : built_share < 1 ? `${percent(built_share)} built` : "catching up"),
    ),
    element("p", element("strong", bytes(stored_bytes)), `${count(stored_updates)} updates`),
    meter(stored_bytes / largest),
  );
  Object.assign(made.style, { left: `${x}px`, top: `${y}px`, width: `${BOX.width}px`, height: `${BOX.height}px` });
  explain(made, () => [
    `${title} ${id}`,
    ["Used by", used_by.join(", ") || "no view"],
    ["Live", bytes(arrangement.live_bytes)],
    ["On the fullest worker", bytes(arrangement.largest_part_bytes)],
    ["Negative rows", count(arrangement.negative_rows)],
  ]);
  return made;
}
