// Every node as a tile, grouped by role. Tiles are made once and then kept, so a click never misses.

import { call, session } from "./api.js";
import { Span } from "./figures.js";
import { byId, bytes, duration, html, percent, write } from "./page.js";

// In the order that a transaction meets them.
const ROLES = {
  gateway: { job: "take requests" },
  sequencer: { job: "agree on the order" },
  resolver: { job: "settle in order" },
  executor: { job: "run rules ahead" },
  archive: { job: "keep history" },
  poster: { job: "post batches" },
  ledger: { job: "the public chain" },
  referee: { job: "decide challenges" },
  mirror: { job: "keep bodies" },
  clerk: { job: "settle and pay what is due" },
};
// A role with more nodes than this gets small tiles.
const ROOMY_TILES_MAX = 10;

let shownNames = "";
// Whether the demo takes orders with this key, once it has said.
let mayKill;

async function order(name, action) {
  try {
    await call(`demo/nodes/${name}/${action}`, {});
    write("nodes-problem", "");
  } catch (error) {
    write("nodes-problem", `Could not ${action} ${name}: ${error.message}`);
  }
}

async function processes() {
  try {
    const nodes = await call("demo/nodes");
    mayKill = true;
    return nodes;
  } catch (error) {
    if (error.code === "forbidden") mayKill = false;
    throw error;
  }
}

function makeTile({ name }, isSmall) {
  const button = html("button");
  button.addEventListener("click", () => order(name, button.value));
  const title = html("b", {}, isSmall ? name.split("-").at(-1) : name);
  const parts = [title, html("em"), html("span", { class: "work" }), button, html("progress", { value: 0 })];
  return html("li", { id: name }, ...parts);
}

function makeGroup(role, nodes) {
  const isSmall = nodes.length > ROOMY_TILES_MAX;
  const heading = html("h3", {}, `${role}s`, html("small", {}, ROLES[role]?.job ?? ""));
  const tiles = html(
    "ul",
    { class: isSmall ? "small" : "" },
    ...nodes.map((node) => makeTile(node, isSmall)),
  );
  return html("div", { class: "role" }, heading, tiles);
}

function showTile({ name, up, ready, not_ready, leader, metrics }, span) {
  const tile = byId(name);
  const [tone, state] = !up ? ["red", "down"] : ready ? ["teal", "healthy"] : ["amber", ready === false ? "not ready" : "running"];
  const load = span.rate(name, "cpu_seconds_total");
  const details = () => [
    ...(not_ready ? [`since ${not_ready}`] : []),
    `its main thread is busy ${percent(span.rate(name, "loop_busy_seconds_total"))} of the time`,
    bytes(metrics.memory_resident_bytes ?? 0),
    `up ${duration(1000 * (metrics.uptime_seconds ?? 0))}`,
  ];
  tile.className = tone;
  tile.title = `${name}: ${[state, ...(up && ready !== undefined ? details() : [])].join(", ")}`;
  tile.querySelector("em").textContent = leader ? "leader" : "";
  tile.querySelector(".work").textContent = ready ? percent(load) : state;
  tile.querySelector("progress").value = up ? load : 0;
  const button = tile.querySelector("button");
  const action = up ? "kill" : "restart";
  if (button.value !== action)
    Object.assign(button, { value: action, textContent: action, ariaLabel: `${action} ${name}` });
}

export function showNodes({ nodes, broker }, span) {
  const groups = [...new Set([...Object.keys(ROLES), ...nodes.map((node) => node.role)])].map((role) => [role, nodes.filter((node) => node.role === role)]);
  const names = nodes.map((node) => node.name).sort().join();
  if (names !== shownNames) {
    byId("nodes").replaceChildren(
      ...groups.filter(([, group]) => group.length).map((group) => makeGroup(...group)),
    );
    shownNames = names;
  }
  if (session.isDemo && broker === 0 && mayKill === undefined) processes().catch(() => {});
  byId("nodes").classList.toggle("may-kill", mayKill === true);
  write(
    "nodes-hint",
    `with each one's load, as a share of one core${mayKill ? ". Kill any of them, and watch" : ""}`,
  );
  nodes.forEach((node) => showTile(node, span));
}

// Without a gateway there is no status, but the demo still knows which processes run, and can restart the others.
export async function showProcesses() {
  const nodes = (await processes()).map((node) => ({ ...node, metrics: {} }));
  showNodes({ nodes, broker: 0 }, new Span([{ nodes }]));
}
