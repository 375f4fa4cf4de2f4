// The SQL box. A query's rows are shown once. A subscription's are summed, and shown only at complete times.

import { clock, counted, duration, element, find } from "./page.js";

const MOST_ROWS_SHOWN = 200;
const MOST_ROWS_READ = 1000;
const MOST_ROWS_FOLLOWED = 100_000;
const REDRAW_MS = 200;
const NUMBERS = ["int2", "int4", "int8", "float4", "float8", "numeric"];

const statement = find("#statement");
let running = null;
let offered = null;
let opened = null;

const quoted = (name) => (/^[a-z_][a-z0-9_]*$/.test(name) ? name : `"${name.replaceAll('"', '""')}"`);
const text = () => statement.value.trim().replace(/;+$/, "") || statement.placeholder;

find("#run").onclick = () => run(text());
find("#follow").onclick = () => run(/^subscribe\b/i.test(text()) ? text() : `SUBSCRIBE (${text()}\n)`);
find("#stop").onclick = () => running?.abort();
statement.onkeydown = (event) => {
  if (event.key === "Enter" && (event.ctrlKey || event.metaKey)) run(text());
};

/** A link may fill the box in, but never runs anything. */
export function draw({ survey }, name) {
  if (name && name !== opened) statement.value = `SELECT * FROM ${quoted(name)}`;
  opened = name;
  const views = survey.relations.filter(({ kind }) => kind === "materialized view").slice(0, 4);
  const names = [...views.map((view) => quoted(view.name)), "system.nodes", "system.arrangements"];
  if (offered === names.join()) return;
  offered = names.join();
  const example = (name) =>
    Object.assign(element("button", name), { onclick: () => (statement.value = `SELECT * FROM ${name}`) });
  find("#examples").replaceChildren(...names.map(example));
}

async function* replies(sql, signal) {
  const request = {
    method: "POST",
    headers: { "content-type": "application/json" },
    body: JSON.stringify({ sql }),
    signal,
  };
  const response = await fetch(new URL("../sql", import.meta.url), request);
  if (response.headers.get("content-type") !== "application/x-ndjson") throw new Error(await response.text());
  const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
  for (let rest = "", piece; !(piece = await reader.read()).done;) {
    const lines = (rest + piece.value).split("\n");
    rest = lines.pop();
    yield* lines.map((line) => JSON.parse(line));
  }
}

async function run(sql) {
  running?.abort();
  const [mine, began] = [(running = new AbortController()), performance.now()];
  let answer = null;
  find("#stop").disabled = false;
  find("#results").replaceChildren();
  say("notice", "Running");
  try {
    for await (const { columns, row, done, notice, error } of replies(sql, mine.signal)) {
      if (running !== mine) return;
      if (error) throw error;
      if (notice) find("#results").append(element("p.empty", notice));
      if (columns) answer = columns[1]?.name === "_complete" ? new Following(columns.slice(3)) : new Answer(columns);
      if (row && !answer.take(row)) return;
      if (done) {
        answer?.draw();
        answer = null;
        say("good", done, `in ${duration(performance.now() - began)}`);
      }
    }
  } catch (error) {
    if (running !== mine) return;
    if (mine.signal.aborted) return say("notice", "Stopped");
    say("critical", error.sqlstate ? `Error ${error.sqlstate}` : "No answer");
    find("#results").prepend(
      element(
        "div.error",
        [error.message, error.detail, error.hint].filter(Boolean).map((line) => element("p", line)),
      ),
    );
  } finally {
    mine.abort();
    if (running === mine) find("#stop").disabled = true;
  }
}

function say(severity, what, note) {
  find("#outcome").replaceChildren(element(`span.state.${severity}`, what), element("small", note));
}

function drawRows(columns, rows, isNew = () => false) {
  const aligned = (tag, index) => tag + (NUMBERS.includes(columns[index].type) ? ".number" : "");
  const cell = (value, index) => element(aligned("td", index), value ?? element("small", "NULL"));
  const head = element(
    "tr",
    columns.map(({ name, type }, index) => element(aligned("th", index), name, element("small", type))),
  );
  const body = rows.map((row) => element(isNew(row) ? "tr.new" : "tr", row.map(cell)));
  find("#results").replaceChildren(element("table", element("thead", head), element("tbody", body)));
}

class Answer {
  rows = [];

  constructor(columns) {
    this.columns = columns;
  }

  /** False once it wants no more. */
  take(row) {
    if (this.rows.length < MOST_ROWS_READ) return this.rows.push(row);
    this.draw();
    say(
      "notice",
      `The first ${counted(MOST_ROWS_READ, "row")}`,
      "the rest was not read, and no later statement was run",
    );
    return false;
  }

  draw() {
    drawRows(this.columns, this.rows);
  }
}

class Following {
  /** From a row's JSON to the row, its count, and the time at which it came. */
  rows = new Map();
  drawn = { time: Infinity, at: -Infinity };

  constructor(columns) {
    this.columns = columns;
  }

  take([time, complete, diff, ...row]) {
    if (complete === "t") {
      if (performance.now() - this.drawn.at >= REDRAW_MS) this.draw(Number(time));
      return true;
    }
    const key = JSON.stringify(row);
    const count = (this.rows.get(key)?.count ?? 0n) + BigInt(diff);
    if (count === 0n) this.rows.delete(key);
    else this.rows.set(key, Object.assign(row, { count, time: Number(time) }));
    if (this.rows.size <= MOST_ROWS_FOLLOWED) return true;
    say("warning", `Over ${counted(MOST_ROWS_FOLLOWED, "row")}`, "too many to follow here; add a WHERE");
    return false;
  }

  /** Sorted by its columns, so that a row stays in its place as its last ones change. */
  draw(time) {
    const rows = [...this.rows.values()].filter(({ count }) => count > 0n).sort((a, b) => this.compare(a, b));
    const repeated = rows
      .slice(0, MOST_ROWS_SHOWN)
      .flatMap((row) => Array(Math.min(Number(row.count), MOST_ROWS_SHOWN)).fill(row));
    const total = rows.reduce((total, { count }) => total + Number(count), 0);
    drawRows(this.columns, repeated.slice(0, MOST_ROWS_SHOWN), (row) => row.time > this.drawn.time);
    say(
      "good",
      "Live",
      `${counted(total, "row")} at ${clock(time)}${total > MOST_ROWS_SHOWN ? `, the first ${MOST_ROWS_SHOWN} shown` : ""}`,
    );
    this.drawn = { time, at: performance.now() };
  }

  compare(a, b) {
    const index = a.findIndex((value, index) => value !== b[index]);
    return NUMBERS.includes(this.columns[index].type) ? a[index] - b[index] : a[index] < b[index] ? -1 : 1;
  }
}
