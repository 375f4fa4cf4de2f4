// Asks this node for the facts once a second, while the page is in sight, and draws the open tab.

import * as dataflow from "./dataflow.js";
import * as overview from "./overview.js";
import { element, find } from "./page.js";
import * as sql from "./sql.js";

const PERIOD_MS = 1000;
const PATIENCE_MS = 15000;
const MOST_SAMPLES = 900;
const TABS = { overview, dataflow, sql };

let facts = null;

function draw() {
  const [name, ...rest] = location.hash.slice(1).split("/");
  const open = Object.hasOwn(TABS, name) ? name : "overview";
  for (const tab in TABS) {
    find(`#${tab}`).hidden = tab !== open;
    find(`nav a[href="#${tab}"]`).classList.toggle("chosen", tab === open);
  }
  if (!facts) return;
  const [{ severity, what }] = facts.findings;
  document.title = `${what} · Deltrie`;
  find("#pill").replaceChildren(element(`span.state.${severity}`, what));
  find("#where").textContent = `${facts.user} at ${location.host} · ${facts.version}`;
  TABS[open].draw(facts, decodeURIComponent(rest.join("/")));
}

async function refresh() {
  const known = new URLSearchParams({ sample: facts?.samples.at(-1)?.time ?? 0, survey: facts?.survey.time ?? 0 });
  try {
    const response = await fetch(new URL(`facts?${known}`, import.meta.url), {
      signal: AbortSignal.timeout(PATIENCE_MS),
    });
    if (!response.ok) throw new Error(await response.text());
    const news = await response.json();
    const earlier = facts?.samples.filter((sample) => sample.time < (news.samples[0]?.time ?? Infinity)) ?? [];
    facts = {
      ...news,
      survey: news.survey ?? facts.survey,
      samples: [...earlier, ...news.samples].slice(-MOST_SAMPLES),
    };
    document.body.classList.remove("stale");
  } catch (error) {
    const detail = `What is shown is the last that it said. Any other node serves the same console. (${error.message})`;
    if (facts) facts.findings = [{ severity: "critical", what: "This node does not answer", detail }];
    document.body.classList.add("stale");
  }
}

addEventListener("hashchange", draw);
addEventListener("resize", draw);
draw();
for (;;) {
  if (!document.hidden) await refresh().then(draw).catch(reportError);
  await new Promise((resolve) => setTimeout(resolve, PERIOD_MS));
}
