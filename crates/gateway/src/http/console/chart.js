// A chart of the samples over time: its series stacked as areas, with a mark at each event.

import { clock, element, explain, most, shape, sum } from "./page.js";

const MARGIN = { left: 52, right: 6, top: 10, bottom: 20 };

/** A number that is at least `value`, and whose quarters are round. */
function roundAbove(value) {
  const power = 10 ** Math.floor(Math.log10(value));
  return [1, 2, 4, 6, 8, 10].map((factor) => factor * power).find((round) => round >= value);
}

/**
 * Each of `series` has a function for its `value` in a sample, a `name` and a `colour` class. The scale reaches at least `least`.
 * With `isRoot` it is a square root, so that one spike does not flatten all the rest.
 */
export function drawChart(card, { samples, events, spanSeconds, series, format, least, isRoot }) {
  const plot = card.querySelector(".plot");
  const [width, height] = [plot.clientWidth, plot.clientHeight];
  const end = samples.at(-1)?.time ?? Date.now();
  const start = end - 1000 * spanSeconds;
  const shown = samples.filter((sample) => sample.time >= start);
  const stacked = (sample, layers) => sum(series.slice(0, layers), ({ value }) => value(sample));
  const top = roundAbove(Math.max(least, 1.05 * most(shown, (sample) => stacked(sample, series.length))));
  const x = (time) => MARGIN.left + ((time - start) / (end - start)) * (width - MARGIN.left - MARGIN.right);
  const y = (value) =>
    height - MARGIN.bottom - (value / top) ** (isRoot ? 0.5 : 1) * (height - MARGIN.top - MARGIN.bottom);
  const outline = (layers) =>
    shown.map((sample) => `${x(sample.time).toFixed(1)},${y(stacked(sample, layers)).toFixed(1)}`);

  const grid = (isRoot ? [0, 0.05, 0.25, 0.5, 1] : [0, 0.25, 0.5, 0.75, 1]).flatMap((share) => [
    shape("line", { class: "grid", x1: x(start), x2: x(end), y1: y(share * top), y2: y(share * top) }),
    shape(
      "text",
      { x: MARGIN.left - 8, y: y(share * top) + 4, "text-anchor": "end" },
      share ? format(share * top) : "0",
    ),
  ]);
  const stepMs = (1000 * spanSeconds) / (spanSeconds === 60 ? 4 : 5);
  for (let time = Math.ceil(start / stepMs) * stepMs; x(time) < width - 28; time += stepMs) {
    grid.push(shape("text", { x: x(time), y: height - 4, "text-anchor": "middle" }, clock(time)));
  }
  const areas = series.map(({ colour }, index) =>
    shape("polygon", {
      class: `area ${colour}`,
      points: [...outline(index + 1), ...outline(index).reverse()].join(" "),
    }),
  );
  const line =
    series.length === 1 ? [shape("polyline", { class: `line ${series[0].colour}`, points: outline(1).join(" ") })] : [];
  const marks = events
    .filter(({ time }) => start <= time && time <= end)
    .map(({ time, severity }) =>
      shape(
        "g",
        { class: `mark ${severity}` },
        shape("line", { x1: x(time), x2: x(time), y1: y(top), y2: y(0) }),
        shape("circle", { cx: x(time), cy: y(top), r: 3 }),
      ),
    );
  plot.replaceChildren(shape("svg", { width, height }, ...grid, ...areas, ...line, ...marks));

  const key = ({ name, colour }) => element("span", element(`i.${colour}`), name);
  card.querySelector(".legend").replaceChildren(...series.map(key));
  explain(plot, (event) => {
    const distance = (sample) => Math.abs(x(sample.time) - (event.clientX - plot.getBoundingClientRect().left));
    const near = shown.filter((sample) => distance(sample) < 8).sort((a, b) => distance(a) - distance(b))[0];
    return (
      near && [clock(near.time), ...series.map(({ name, value }) => [name, format(value(near))]), ["Ticks", near.ticks]]
    );
  });
}
