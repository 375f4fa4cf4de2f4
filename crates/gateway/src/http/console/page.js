// What every part of the console builds with. Text only ever becomes a text node, so no name or value can be markup.

export const find = (selector) => document.querySelector(selector);

/** `tag` may end in classes, as in "div.card.wide". Children that are false or null are left out. */
export function element(tag, ...children) {
  const [name, ...classes] = tag.split(".");
  const made = document.createElement(name);
  made.classList.add(...classes);
  made.append(...children.flat().filter((child) => child !== false && child != null));
  return made;
}

export function shape(name, attributes, ...children) {
  const made = document.createElementNS("http://www.w3.org/2000/svg", name);
  for (const [attribute, value] of Object.entries(attributes)) made.setAttribute(attribute, value);
  made.append(...children);
  return made;
}

export const link = (href, tag, ...children) => Object.assign(element(tag, ...children), { href });

/** A heading that starts with "#" is that of a column of numbers. */
export function table(headings, rows) {
  const cell = (tag, index, content) => element(tag + (headings[index][0] === "#" ? ".number" : ""), content);
  const head = element(
    "tr",
    headings.map((heading, index) => cell("th", index, heading.replace("#", ""))),
  );
  const body = rows.map((row) =>
    element(
      "tr",
      row.map((content, index) => cell("td", index, content)),
    ),
  );
  return element("table", element("thead", head), element("tbody", body));
}

export function meter(share) {
  const filled = element("i");
  filled.style.width = `${Math.min(100, 100 * share)}%`;
  return element("span.meter", filled);
}

/** While the pointer is over `target`, shows the lines that `describe` gives for it. A line is a name and a value. */
export function explain(target, describe) {
  const tip = find("#tip");
  target.onpointerleave = () => (tip.hidden = true);
  target.onpointermove = (event) => {
    const [title, ...lines] = describe(event) ?? [];
    tip.hidden = !title;
    tip.replaceChildren(
      element("b", title),
      ...lines.map(([name, value]) => element("p", element("span", name), value)),
    );
    tip.style.left = `${Math.min(event.clientX + 14, innerWidth - tip.offsetWidth - 8)}px`;
    tip.style.top = `${Math.min(event.clientY + 14, innerHeight - tip.offsetHeight - 8)}px`;
  };
}

function scaled(value, step, units) {
  const power = Math.min(units.length - 1, Math.floor(Math.log(Math.max(value, 1)) / Math.log(step) + 1e-9));
  const mantissa = value / step ** power;
  return (mantissa >= 100 ? Math.round(mantissa) : +mantissa.toPrecision(3)) + units[power];
}

export const count = (value) => scaled(Math.round(value), 1000, ["", "k", "M", "B", "T"]);
export const bytes = (value) => scaled(value, 1024, [" B", " KiB", " MiB", " GiB", " TiB", " PiB"]);
export const duration = (ms) => scaled(ms < 10 ? +ms.toFixed(1) : Math.round(ms), 1000, [" ms", " s"]);
export const percent = (share) => `${Math.round(100 * share)}%`;
export const clock = (time) => new Date(time).toLocaleTimeString("en-GB");
export const counted = (number, noun) => `${number.toLocaleString("en")} ${noun}${number === 1 ? "" : "s"}`;

export const sum = (items, value) => items.reduce((total, item) => total + value(item), 0);
export const most = (items, value) => items.reduce((greatest, item) => Math.max(greatest, value(item)), 0);
export const median = (items, value) => items.map(value).sort((a, b) => a - b)[(items.length - 1) >> 1] ?? 0;
