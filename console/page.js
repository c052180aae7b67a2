// Making elements, and putting numbers into words.
//
// Whatever the cluster says reaches the page as a text node or an attribute, and never as markup.

export const byId = (id) => document.getElementById(id);

function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

export const html = (tag, attributes = {}, ...children) =>
  fill(document.createElement(tag), attributes, children);

export const svg = (tag, attributes = {}, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

const isContainer = (element) => element.children.length === element.childNodes.length;

// Changes only what differs, so that a refresh does not disturb a click or a selection.
export function update(parent, children) {
  children.forEach((child, place) => {
    const old = parent.children[place];
    if (!old) parent.append(child);
    else if (isContainer(old) && isContainer(child) && old.cloneNode().isEqualNode(child.cloneNode())) update(old, [...child.children]);
    else if (!old.isEqualNode(child)) old.replaceWith(child);
  });
  while (parent.children.length > children.length) parent.lastElementChild.remove();
}

export function write(id, text) {
  if (byId(id).textContent !== text) byId(id).textContent = text;
}

export const searchAddress = (query) => `#find=${encodeURIComponent(query)}`;

export const link = (query, text = query) => html("a", { href: searchAddress(query) }, text);

// An issue has nobody on one side, and so has a retirement.
export const accountLink = (account) => (account === undefined ? "–" : link(`account ${account}`, String(account)));

export const note = (text) => html("p", { class: "quiet" }, text);

// Names and their values.
export const table = (rows) =>
  html(
    "dl",
    { class: "rows" },
    ...rows.flatMap(([name, value]) => [html("dt", {}, name), html("dd", {}, value)]),
  );

// Rows under headings. The last columns are figures.
export function grid(headings, rows, figures = 1) {
  const kind = (place) => (place >= headings.length - figures ? { class: "figure" } : {});
  const row = (tag, cells) => html("tr", {}, ...cells.map((cell, place) => html(tag, kind(place), cell)));
  return html("div", { class: "grid" }, html("table", {}, row("th", headings), ...rows.map((cells) => row("td", cells))));
}

// Links to the other pages of what a query lists. The browser's back button leads to the page before.
export function pager(query, after, next) {
  const ways = [...(after ? [link(query, "← first page")] : []), ...(next === undefined ? [] : [link(`${query} after ${next}`, "more →")])];
  return ways.length ? [html("p", { class: "quiet pager" }, ...ways)] : [];
}

const REST_MS_MAX = 20_000;

// Makes a refresh skip its turn while the last is under way, and then for some times as long as that took.
export function paced(refresh, times = 2) {
  let notBefore = 0;
  return () => {
    const began = performance.now();
    if (began < notBefore) return;
    notBefore = Infinity;
    refresh().finally(() => (notBefore = performance.now() + Math.min(times * (performance.now() - began), REST_MS_MAX)));
  };
}

// Times come as in `2027-01-04T16:29:58.042Z`.
export const moment = (time) => time.replace("T", " ").replace("Z", "");
export const clock = (time) => time.slice(11, -1);

// Sequence numbers and amounts come as strings, and may be too large for a Number.
export const whole = (number) =>
  BigInt(typeof number === "number" ? Math.round(number) : number).toLocaleString("en-US");

// A number of hundredths has scale 2. Zeros at its end are dropped, down to `shown` decimals.
export function decimal(number, scale, shown = scale) {
  const places = Math.max(scale, shown, 0);
  const [value, power] = [BigInt(number) * 10n ** BigInt(places - scale), 10n ** BigInt(places)];
  const size = value < 0n ? -value : value;
  const fraction = String(size % power).padStart(places, "0").replace(/0+$/, "").padEnd(shown, "0");
  return `${value < 0n ? "-" : ""}${whole(size / power)}${fraction && "."}${fraction}`;
}

export const brief = (number) =>
  number.toLocaleString("en-US", { notation: "compact", maximumFractionDigits: 2 });

export function percent(share) {
  const digits = share === 0 || share >= 0.095 ? 0 : share >= 0.00095 ? 1 : 3;
  return `${(share * 100).toFixed(digits)}%`;
}

export function duration(ms) {
  if (ms === null) return "–";
  if (ms < 1000) return `${ms.toFixed(ms < 10 ? 1 : 0)} ms`;
  if (ms < 120_000) return `${Number((ms / 1000).toFixed(1))} s`;
  return ms < 7_200_000 ? `${Math.round(ms / 60_000)} min` : `${Math.round(ms / 3_600_000)} h`;
}

export function bytes(count) {
  const power = Math.min(Math.floor(Math.log2(Math.max(count, 1)) / 10), 4);
  return `${Number((count / 1024 ** power).toPrecision(3))} ${["B", "KiB", "MiB", "GiB", "TiB"][power]}`;
}
