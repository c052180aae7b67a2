// Which brokers use most of each shared resource. The venue sees all of them, and a broker only itself.

import { brief, byId, bytes, duration, html, percent, update } from "./page.js";
import { bar } from "./panels.js";

const BROKERS_SHOWN = 4;

// For each resource: its field in the status, its heading, the least that is worth showing, and how to write it.
const RESOURCES = [
  ["execution", "Execution time", 0.0001, percent],
  ["overrun_seconds", "Kept others waiting", 0.001, (seconds) => duration(seconds * 1000)],
  ["backlog_bytes", "Backlog", 1, bytes],
  ["new_entries", "New balances", 1, (count) => brief(Math.round(count))],
  ["refusals", "Refused a second", 0.1, brief],
];

export function showUsage({ usage }) {
  const column = ([field, heading, least, format]) => {
    const users = usage.filter((user) => user[field] >= least).sort((one, other) => other[field] - one[field]);
    const row = (user) => {
      const name = user.broker === 0 ? "the venue" : `broker ${user.broker}`;
      return bar(html("span", {}, name), user[field] / users[0][field], format(user[field]));
    };
    const rows = users.length ? users.slice(0, BROKERS_SHOWN).map(row) : [html("li", { class: "quiet note" }, "Nobody.")];
    return html("div", {}, html("h3", {}, heading), html("ul", { class: "bars" }, ...rows));
  };
  update(byId("usage"), RESOURCES.map(column));
}
