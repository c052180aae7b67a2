// Which brokers use most of each shared resource. Each gateway's metrics name its three heaviest.

import { brief, byId, bytes, html, percent, update } from "./page.js";
import { bar } from "./panels.js";

const BROKERS_SHOWN = 4;

// For each resource: its metric, its heading, the least that is worth showing, and how to write it.
const RESOURCES = [
  ["broker_execution_ratio", "Execution time", 0.0001, percent],
  ["broker_backlog_bytes", "Backlog", 1, bytes],
  ["broker_new_entries", "New balances", 1, (count) => brief(Math.round(count))],
  ["broker_refusal_rate", "Refused a second", 0.1, brief],
];

// Each broker that a metric names, with its sum over the gateways.
function usersOf(metric, nodes) {
  const sums = new Map();
  for (const [series, value] of nodes.flatMap((node) => Object.entries(node.metrics))) {
    const broker = series.match(`^${metric}\\{broker="(\\d+)"`)?.[1];
    if (broker) sums.set(broker, (sums.get(broker) ?? 0) + value);
  }
  return [...sums].sort(([, one], [, other]) => other - one);
}

export function showUsage({ nodes, broker: reader }) {
  const nobody = reader === 0 ? "Nobody." : "You are not among them.";
  const gateways = nodes.filter((node) => node.role === "gateway" && node.up);
  const column = ([metric, heading, least, format]) => {
    const users = usersOf(metric, gateways).filter(([, used]) => used >= least);
    const row = ([broker, used]) =>
      bar(html("span", {}, broker === "0" ? "the venue" : `broker ${broker}`), used / users[0][1], format(used));
    const rows = users.length ? users.slice(0, BROKERS_SHOWN).map(row) : [html("li", { class: "quiet note" }, nobody)];
    return html("div", {}, html("h3", {}, heading), html("ul", { class: "bars" }, ...rows));
  };
  update(byId("usage"), RESOURCES.map(column));
}
