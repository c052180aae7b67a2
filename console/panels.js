// The panels that only show a status: health, stages, re-runs and the hottest accounts.

import { session } from "./api.js";
import { sum } from "./figures.js";
import { byId, bytes, duration, html, link, percent, searchAddress, update, whole, write } from "./page.js";

const STAGES = {
  sequenced: "durable on a majority",
  executed: "has its result",
  anchored: "its state root is on the ledger",
  certified: "published, or held by the mirrors",
  published: "anyone can re-execute it",
  final: "deeper than any rewrite",
};

// Without mirrors, whatever is certified is published.
export const stagesOf = ({ nodes }) =>
  Object.keys(STAGES).filter((name) => name !== "certified" || nodes.some((node) => node.role === "mirror"));

const CAUSES = {
  arguments: "arguments changed",
  balance: "a balance moved",
  predicate: "a limit was crossed",
  record: "a record changed",
};

// Beside a leader of the sequencers, the venue needs one of each of these. Each is not ready without those before it.
const VITAL_ROLES = ["archive", "resolver", "gateway"];

const counter = (nodes) => (role, test) => nodes.filter((node) => node.role === role && test(node)).length;

export function showHealth(tone, text) {
  byId("health").className = `pill ${tone}`;
  byId("health").title = text;
  write("health", text);
  document.body.classList.toggle("emergency", tone === "red");
  document.title = tone === "red" ? `⚠ ${text}` : "Keelhaul";
}

const hasLedger = (count) => 2 * count("ledger", (node) => node.ready) > count("ledger", () => true);

// An alarm must fit in the header.
const names = ([first, ...others]) => [first.name, ...(others.length > 1 ? [`${others.length} more`] : others.map((node) => node.name))].join(" and ");
const areDown = (nodes) => `${names(nodes)} ${nodes.length === 1 ? "is" : "are"} down`;

// A batch needs a root from every shard. An executor begins with the shard of its number, and may take another over.
function lostShard({ nodes, shards }) {
  const executors = nodes.filter((node) => node.role === "executor");
  const shardOf = ({ name, metrics }) => metrics.shard ?? Number(name.split("-").at(-1)) % shards;
  const held = new Set(executors.filter((node) => node.up && (node.ready || node.metrics.head_seq > 0)).map(shardOf));
  const lost = Array.from({ length: shards }, (_, shard) => shard).filter((shard) => !held.has(shard));
  const down = executors.filter((node) => !node.up && lost.includes(shardOf(node)));
  if (down.length === 0) return null;
  return `${areDown(down)}, and no other executor has ${lost.length === 1 ? `shard ${lost[0]}` : `${lost.length} of the shards`}`;
}

// A certificate needs all mirrors but one, and at least two.
function lostMirrors({ nodes, publish }) {
  const mirrors = nodes.filter((node) => node.role === "mirror");
  const down = mirrors.filter((node) => !node.up);
  const isShort = publish === "never" && down.length > 0 && mirrors.length - down.length < Math.max(mirrors.length - 1, 2);
  return isShort ? `${areDown(down)}, and the other mirrors are too few for a certificate` : null;
}

// Why nothing more can become final, if that is so. The nodes keep the timers, so a reload clears no alarm.
function settlementStop(status) {
  const count = counter(status.nodes);
  if (!hasLedger(count)) return "most of the base ledger is down or not ready";
  const stopped = ["executor", "poster"].find((role) => count(role, (node) => node.up) === 0);
  if (stopped) return `no ${stopped} is running`;
  const lost = lostShard(status) ?? lostMirrors(status);
  if (lost) return lost;
  if (count("poster", (node) => node.ready) === 0) return "no poster is ready";
  const archives = status.nodes.filter((node) => node.role === "archive" && node.up);
  return archives.length > 0 && archives.every(reportsStall) ? archives[0].not_ready.replaceAll("`", "") : null;
}

// An archive that is not ready for this cause only reports the fault of another role.
const reportsStall = (node) => node.up && node.metrics.anchoring_stalled > 0;

export const hasClerk = ({ nodes }) => nodes.some((node) => node.role === "clerk" && node.ready);

// A tone, and the one thing that an operator most needs to know.
export function health(status) {
  const { nodes, halted, outage } = status;
  const stop = settlementStop(status);
  byId("settlement").classList.toggle("stopped", stop !== null || halted !== null);
  const count = counter(nodes);
  const [down, behind] = [nodes.filter((node) => !node.up), nodes.filter((node) => node.up && !node.ready)];
  const named = (some) => (some.length === 1 ? some[0].name : `${some.length} nodes`);
  if (halted !== null) return ["red", `Halted: the referee's verdict is that batch ${halted} is wrong`];
  const wrong = nodes.find((node) => node.metrics.wrong_batch > 0)?.metrics.wrong_batch;
  if (wrong) return ["red", `The referee has found batch ${wrong} to be wrong`];
  if (count("sequencer", (node) => node.leader) === 0) {
    const advice = status.broker === 0 && count("sequencer", (node) => !node.up) > 0 ? ". Restart every sequencer" : "";
    return ["red", `No majority: transactions are refused${advice}`];
  }
  const stopped = VITAL_ROLES.find((role) => count(role, (node) => node.up) === 0);
  if (stopped) return ["red", `No ${stopped} is running`];
  const missing = VITAL_ROLES.find((role) => count(role, (node) => node.ready || reportsStall(node)) === 0);
  if (missing) return ["red", `No ${missing} is ready`];
  if (outage) return ["red", `Transactions are refused: ${outage}`];
  if (stop) return ["red", `Settlement has stopped: ${stop}`];
  const lacksClerk = status.feature_level >= 2 && count("clerk", () => true) > 0 && !hasClerk(status);
  if (lacksClerk) return ["red", "No clerk is ready: instructions, events and orders wait"];
  if (!status.executed) return ["amber", "The gateway cannot tell where the log ends"];
  const faults = down.length > 0 ? `, with ${named(down)} down` : behind.length > 0 ? `, with ${named(behind)} not ready` : "";
  if (session.isDayClosed) return ["amber", `The day is closed: nothing moves until the next one opens${faults}`];
  if (faults) return ["amber", `Serving${faults}`];
  return ["teal", `All ${nodes.length} nodes healthy`];
}

const timeToDrain = (seconds) =>
  seconds === null ? "not known yet" : seconds === 0 ? "under 1 s" : duration(seconds * 1000);

export function showStages(status) {
  const stage = (name, place) => {
    const isKnown = name in status;
    const behind = BigInt(status.sequenced ?? 0) - BigInt(status[name] ?? 0);
    const lag = place === 0 || !isKnown || !status.sequenced ? "" : behind === 0n ? "level" : `${whole(behind)} behind`;
    const heading = html("h3", {}, name, html("small", {}, lag));
    const number = html("b", { id: `stage-${name}` }, isKnown ? whole(status[name]) : "unknown");
    return html("li", {}, heading, number, html("span", { class: "quiet" }, STAGES[name]));
  };
  update(byId("stages"), stagesOf(status).map(stage));
  const count = counter(status.nodes);
  const hasArchive = count("archive", (node) => node.up) > 0;
  const backlog = `${bytes(status.backlog_bytes)} of ${bytes(status.backlog_budget_bytes)}`;
  write("backlog", hasArchive ? backlog : "unknown");
  // The status does not say why it gives no time.
  const isDraining = hasArchive && settlementStop(status) === null;
  write("drain", isDraining ? timeToDrain(status.backlog_seconds) : "not draining");
  const heard = (seq) => (status.store_unknown ? "unknown" : whole(seq));
  write("backed-up", hasArchive ? heard(status.backed_up) : "unknown");
  write("stored", heard(status.stored));
  write("rewrites", whole(status.rewrites));
  if (status.batch) {
    write("batch", whole(status.batch.number));
    byId("batch").href = searchAddress(`batch ${status.batch.number}`);
    write("root", status.batch.root);
  }
}

export const bar = (name, share, text) =>
  html("li", {}, name, html("progress", { value: share }), html("b", {}, text));

export function showReruns(span) {
  const counted = (metric) => span.roleGrowth("resolver", metric);
  // Both resolvers execute every transaction, so their sums overstate the traffic and the re-runs alike.
  const transactions = counted("transactions_total");
  const reruns = Math.max(counted("executions_total") - counted("cross_checks_total") - transactions, 0);
  const causes = Object.entries(CAUSES).map(([cause, name]) => [name, counted(`reruns_${cause}_total`)]);
  // A resolver knows the cause only of what it runs again itself.
  causes.push(["redone on executors", Math.max(reruns - sum(causes.map(([, count]) => count)), 0)]);
  write("rerun-share", transactions ? percent(reruns / transactions) : "–");
  write("validated", whole(counted("traces_validated_total")));
  const cause = ([name, count]) => bar(html("span", {}, name), count / reruns || 0, whole(count));
  update(byId("causes"), causes.map(cause));
}

export function showHottest({ hottest }) {
  const account = ({ account, share_bps }) =>
    bar(link(`account ${account}`), share_bps / hottest[0].share_bps, percent(share_bps / 10_000));
  update(
    byId("hottest"),
    hottest.length ? hottest.map(account) : [html("li", { class: "quiet note" }, "Waiting for more traffic.")],
  );
}
