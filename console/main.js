// The console: once a second it asks for `/v1/status`, and shows that beside the statuses before it.

import { call, session } from "./api.js";
import { learnWhetherClosed } from "./day.js";
import { Span, events } from "./figures.js";
import { showNodes, showProcesses } from "./nodes.js";
import { brief, byId, duration, searchAddress, whole, write } from "./page.js";
import { health, showHealth, showHottest, showReruns, showStages } from "./panels.js";
import { WINDOW_MS, plot } from "./plot.js";
import { showRecent } from "./recent.js";
import { currentQuery, showFound } from "./search.js";
import { showUnsettled } from "./unsettled.js";
import { showUsage } from "./usage.js";

const REFRESH_MS = 1000;
// Loads are averaged over this many statuses, so that they do not flicker.
const LOAD_STATUSES = 6;

// One for each status of the last minute: `{at, status, rate, refused, median, p99, events}`.
let samples = [];
// The fetch of recent transactions and batches, while one is under way.
let recent = null;
// What was last searched for, whichever page of it.
let subject = "";

function record(status) {
  const at = Date.now();
  samples = samples.filter((sample) => sample.at >= at - WINDOW_MS);
  const before = samples.at(-1);
  const span = before && new Span([before.status, status]);
  samples.push({
    at,
    status,
    rate: status.executed && before?.status.executed ? (1000 * Math.max(status.executed - before.status.executed, 0)) / (at - before.at) : null,
    refused: span?.refusalRate() || null,
    median: span?.waitMs(0.5) ?? null,
    p99: span?.waitMs(0.99) ?? null,
    events: before ? events(before.status, status) : [],
  });
}

function showPlots() {
  const marks = samples.flatMap(({ at, events }) => events.map((event) => ({ ...event, at })));
  const rates = [
    { field: "rate", tone: "teal" },
    { field: "refused", tone: "red" },
  ];
  const waits = [
    { field: "p99", tone: "amber" },
    { field: "median", tone: "blue" },
  ];
  const bareMarks = marks.map(({ at, tone }) => ({ at, tone }));
  plot(byId("rate-plot"), { samples, lines: rates, marks, label: brief });
  plot(byId("wait-plot"), { samples, lines: waits, marks: bareMarks, label: duration });
}

function show({ status, rate, refused, median, p99 }) {
  const statuses = samples.map((sample) => sample.status);
  write("broker", status.broker === 0 ? "The venue" : `Broker ${status.broker}`);
  document.body.classList.toggle("broker", status.broker !== 0);
  write("recent-hint", status.broker === 0 ? "of every broker" : "that you submitted, that touch your accounts, or that every broker sees");
  write("rate", rate === null ? "–" : whole(rate));
  write("refused", whole(refused ?? 0));
  write("median", duration(median));
  write("p99", duration(p99));
  showHealth(...health(status));
  showPlots();
  showStages(status);
  showNodes(status, new Span(statuses.slice(-LOAD_STATUSES)));
  showReruns(new Span(statuses));
  showHottest(status);
  showUsage(status);
}

// Returns why the key is no good, if it is not.
async function refresh() {
  let status;
  try {
    status = await call("v1/status");
  } catch (error) {
    if (["unauthenticated", "recovered", "forbidden"].includes(error.code)) return error.message;
    showHealth("red", `Out of touch: ${error.message}`);
  }
  const knowsProcesses = !status && session.isDemo && (await showProcesses().then(() => true, () => false));
  byId("cluster").classList.toggle("live", knowsProcesses);
  document.querySelector("main").classList.toggle("stale", !status);
  if (status) {
    record(status);
    show(samples.at(-1));
    showFound();
    byId("unsettled").hidden = status.feature_level < 2;
    if (status.feature_level >= 2) showUnsettled();
    if (status.feature_level >= 4) learnWhetherClosed();
    recent ??= showRecent(status).finally(() => (recent = null));
  }
  return null;
}

function showSignedIn(isSignedIn) {
  byId("sign-in").hidden = isSignedIn;
  document.querySelectorAll("main, #health, #search, #who").forEach((part) => (part.hidden = !isSignedIn));
}

async function watch() {
  showSignedIn(session.key !== null);
  if (session.key === null) return byId("key").focus();
  const began = Date.now();
  const refusal = await refresh();
  if (refusal === null) return setTimeout(watch, Math.max(began + REFRESH_MS - Date.now(), REFRESH_MS / 2));
  session.key = null;
  write("sign-in-problem", `That key does not open the console: ${refusal}.`);
  watch();
}

// Starting afresh leaves nothing on the page that an earlier key was shown.
function useKey(key) {
  session.key = key;
  history.replaceState(
    null,
    "",
    location.pathname + (key && currentQuery() ? searchAddress(currentQuery()) : ""),
  );
  location.reload();
}

// The demo's link carries its key after the `#`, which a browser never sends.
const linkedKey = () => new URLSearchParams(location.hash.slice(1)).get("key");

function followAddress() {
  if (linkedKey()) return useKey(linkedKey());
  byId("query").value = currentQuery();
  const before = subject;
  subject = currentQuery().replace(/ (from|to|after) \S+$/, "");
  if (subject !== before) scrollTo({ top: 0 });
  if (session.key) showFound();
}

function onSubmit(id, action) {
  byId(id).addEventListener("submit", (event) => {
    event.preventDefault();
    action();
  });
}

onSubmit("sign-in", () => useKey(byId("key").value.trim()));
onSubmit("search", () => (location.hash = searchAddress(byId("query").value)));
byId("query").addEventListener("input", () => byId("query").value || (location.hash = ""));
byId("sign-out").addEventListener("click", () => useKey(null));
addEventListener("hashchange", followAddress);
addEventListener("resize", showPlots);
// A page that is about to reload must not drop a refused key, or the next could not say why.
const willReload = Boolean(linkedKey());
followAddress();
if (!willReload) watch();
