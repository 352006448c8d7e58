// A chart of a few series over time.

import { dot, element, figures, find, show } from "./dom.js";

const HEIGHT = 114;
const AXIS_WIDTH = 62;
const SHORTEST_SPAN_MILLISECONDS = 60_000;

const clock = (time) => new Date(time).toLocaleTimeString([], { hour12: false });

/** The next round number, whose half is round too. */
function roundUp(value) {
  const power = 10 ** Math.floor(Math.log10(value));
  return power * [1, 2, 4, 6, 8, 10].find((step) => step * power >= value);
}

/** Draws `series`, each [name, colour, a point's value or null], on an axis at least `least` high. */
export function chart(card, points, format, least, ...series) {
  const width = find(`#${card} .body`).clientWidth;
  const end = points.at(-1)?.at ?? Date.now();
  const start = Math.min(points[0]?.at ?? end, end - SHORTEST_SPAN_MILLISECONDS);
  const top = roundUp(Math.max(least, ...series.flatMap(([, , value]) => points.map(value))));
  const x = (time) => AXIS_WIDTH + ((time - start) / (end - start)) * (width - AXIS_WIDTH);
  const y = (value) => HEIGHT * (1 - value / top);
  const reading = (value, point) => (point && value(point) !== null ? format(value(point)) : "–");

  const grid = [0, top / 2, top].map((value) => [
    element("line", { x1: AXIS_WIDTH, x2: width, y1: y(value), y2: y(value) }),
    element("text", { x: AXIS_WIDTH - 8, y: y(value) + 4, "text-anchor": "end" }, value ? format(value) : "0"),
  ]);
  const times = [
    element("text", { x: AXIS_WIDTH, y: HEIGHT + 16 }, clock(start)),
    element("text", { x: width, y: HEIGHT + 16, "text-anchor": "end" }, clock(end)),
  ];
  const lines = series.map(([, colour, value]) =>
    stretches(points, value).map((stretch) => {
      const d = `M${stretch.map((point) => `${x(point.at)},${y(value(point))}`).join("L")}h0`;
      const area = `${d}V${HEIGHT}H${x(stretch[0].at)}Z`;
      return [element("path", { class: "fill", colour, d: area }), element("path", { class: "stroke", colour, d })];
    }),
  );
  const tips = points.map((point, index) => {
    const left = x(points[index - 1]?.at ?? point.at);
    const text = [clock(point.at), ...series.map(([name, , value]) => `${name}: ${reading(value, point)}`)];
    return element("rect", { x: left, width: Math.max(0, x(point.at) - left), height: HEIGHT }, element("title", {}, text.join("\n")));
  });

  const latest = series.map(([name, colour, value]) => [reading(value, points.at(-1)), dot(colour, name)]);
  show(card, figures(...latest), element("svg", { class: "chart" }, grid, times, lines, tips));
}

/** The unbroken stretches of points that have a value. */
function stretches(points, value) {
  const all = [[]];
  for (const point of points) {
    if (value(point) === null) all.push([]);
    else all.at(-1).push(point);
  }
  return all.filter((stretch) => stretch.length);
}
