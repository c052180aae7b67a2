// A plot of the recent past, with now at its right edge.

import { svg } from "./page.js";

export const WINDOW_MS = 60_000;
const TICK_MS = 15_000;
// A line breaks where samples are further apart than this, as when the gateway did not answer.
const GAP_MS_MAX = 5_000;
const MARGIN = { left: 50, right: 6, top: 8, bottom: 20 };
const LABEL = { width: 120, height: 13, rows: 4 };

// The least round number that is above `value`.
function ceiling(value) {
  const unit = 10 ** Math.floor(Math.log10(value));
  return unit * [1, 2, 3, 4, 6, 8, 10].find((step) => step * unit >= value);
}

// The stretches of samples in which a line is unbroken.
function stretches(samples, field) {
  const all = [];
  samples.forEach((sample, place) => {
    if (sample[field] === null) return;
    const before = samples[place - 1];
    if (!before || before[field] === null || sample.at - before.at > GAP_MS_MAX) all.push([]);
    all.at(-1).push(sample);
  });
  return all;
}

function grid({ x, y, now, top }, label) {
  const levels = [0, top / 2, top].flatMap((level) => [
    svg("line", { class: "grid", x1: x(now - WINDOW_MS), x2: x(now), y1: y(level), y2: y(level) }),
    svg("text", { x: MARGIN.left - 8, y: y(level) + 4, "text-anchor": "end" }, level ? label(level) : "0"),
  ]);
  const times = Array.from({ length: WINDOW_MS / TICK_MS }, (_, tick) => {
    const place = { x: x(now - tick * TICK_MS), y: y(0) + 16, "text-anchor": tick ? "middle" : "end" };
    return svg("text", place, tick ? `${(tick * TICK_MS) / 1000} s ago` : "now");
  });
  return [...levels, ...times];
}

function trace({ x, y }, stretch, { field, tone }) {
  const points = stretch.map((sample) => `${x(sample.at)},${y(sample[field])}`).join(" ");
  const floor = `${x(stretch.at(-1).at)},${y(0)} ${x(stretch[0].at)},${y(0)}`;
  const area = svg("polygon", { class: "area", points: `${points} ${floor}` });
  return svg("g", { class: tone }, area, svg("polyline", { class: "line", points }));
}

const markLine = ({ x, y }, { at, tone }) =>
  svg("line", { class: `mark ${tone}`, x1: x(at), x2: x(at), y1: MARGIN.top, y2: y(0) });

function markLabel({ x, y }, { at, text = "", tone }, place) {
  const isCramped = x(at) < MARGIN.left + LABEL.width;
  const label = {
    class: `mark ${tone}`,
    x: x(at) + (isCramped ? 5 : -5),
    y: y(0) - 6 - LABEL.height * (place % LABEL.rows),
    "text-anchor": isCramped ? "start" : "end",
  };
  return svg("text", label, text);
}

// Each of `lines` names a `field` of the samples and its `tone`. `label` puts a level into words.
export function plot(element, { samples, lines, marks, label }) {
  const { width, height } = element.getBoundingClientRect();
  const now = samples.at(-1)?.at ?? 0;
  const top = ceiling(
    Math.max(2, ...samples.flatMap((sample) => lines.map(({ field }) => sample[field] * 1.05))),
  );
  const scales = {
    now,
    top,
    x: (at) => width - MARGIN.right - ((now - at) / WINDOW_MS) * (width - MARGIN.left - MARGIN.right),
    y: (value) => height - MARGIN.bottom - (value / top) * (height - MARGIN.top - MARGIN.bottom),
  };
  element.replaceChildren(
    ...grid(scales, label),
    ...lines.flatMap((line) => stretches(samples, line.field).map((stretch) => trace(scales, stretch, line))),
    ...marks.map((mark) => markLine(scales, mark)),
    ...marks.map((mark, place) => markLabel(scales, mark, place)),
  );
}
