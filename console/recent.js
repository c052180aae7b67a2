// The latest transactions that the key may see, a broker's accounts among them, and the latest batches.

import { accountsGrid, isOwn } from "./accounts.js";
import { call, session } from "./api.js";
import { assetLink, learnSymbols } from "./assets.js";
import { accountLink, byId, clock, grid, html, link, note, update, whole, write } from "./page.js";
import { amountOf } from "./records.js";

const ROWS = 10;
const PAGE_ENTRIES = 200;

let entries = [];
// They are the latest up to this transaction.
let searched = 0;
const batches = new Map();
// The broker's own accounts that its entries have named, the most recent last.
const active = new Set();

// The last entries from `low` to `high`. The API pages forwards only, so this tries ever longer stretches from the end,
// and halves one that a page cannot hold. `before` has the last entries before `low`, and `after` all those after `high`.
async function latestEntries(low, high) {
  let [before, after, reach] = [[], [], ROWS];
  while (low <= high && after.length < ROWS) {
    const from = Math.max(high - reach + 1, low);
    const page = await call(`v1/log?from=${from}&limit=${Math.min(high - from + 1, PAGE_ENTRIES)}`);
    const [found, next] = [page.entries.filter(({ seq }) => seq <= high), Number(page.next)];
    if (next <= from) throw { code: "unavailable", message: "the gateway is behind" };
    if (next > high) [high, after, reach] = [from - 1, [...found, ...after], 8 * reach];
    else if (found.length >= ROWS) [low, before, reach] = [next, found, Math.ceil((high - next + 1) / 2)];
    else reach = Math.ceil((high - from) / 2);
  }
  return [...before, ...after];
}

async function fetchEntries(executed) {
  entries = [...(await latestEntries(searched + 1, executed)).reverse(), ...entries].slice(0, ROWS);
  searched = Math.max(searched, executed);
  // Every key sees each change of the date.
  session.date = entries[0]?.date;
  await learnSymbols(entries.map((entry) => entry.tx.asset));
}

function entryRow(entry) {
  const { seq, time, tx, status } = entry;
  const parties = tx.items?.length === 1 ? tx.items[0] : tx;
  const [giver, taker] = [parties.from ?? parties.seller, parties.to ?? parties.buyer];
  const account = tx.account === undefined ? [] : [accountLink(tx.account)];
  return [
    link(`transaction ${seq}`, whole(seq)),
    clock(time),
    tx.op,
    tx.asset === undefined ? "" : assetLink(tx.asset),
    html("span", {}, ...(giver === undefined ? account : [accountLink(giver), " → ", accountLink(taker)])),
    html("span", { class: status === "ok" ? "" : "bad" }, status),
    amountOf(entry),
  ];
}

async function activeAccounts() {
  for (const account of entries.toReversed().flatMap(({ legs }) => legs.slice(0, ROWS).flatMap(({ from, to }) => [from, to]))) {
    if (account === undefined || !(await isOwn(account))) continue;
    active.delete(account);
    active.add(account);
  }
  const shown = [...active].slice(-ROWS).sort((left, right) => left - right);
  try {
    return [shown.length ? await accountsGrid(shown) : note("None is in the transactions shown.")];
  } catch (error) {
    if (error.code !== "forbidden") throw error;
    // One account that has moved to another broker makes the whole query forbidden.
    for (const account of shown) if (!(await isOwn(account, { afresh: true }))) active.delete(account);
    if (shown.every((account) => active.has(account))) throw error;
    return activeAccounts();
  }
}

// A header never changes, so each is fetched once. Its stage follows from the status.
async function fetchBatches(latest) {
  batches.set(latest.number, latest);
  const wanted = Array.from({ length: Math.min(ROWS, latest.number) }, (_, back) => latest.number - back);
  for (const number of batches.keys()) if (!wanted.includes(number)) batches.delete(number);
  for (const number of wanted) if (!batches.has(number)) batches.set(number, await call(`v1/batches/${number}`));
  return wanted.map((number) => batches.get(number));
}

function batchRow({ number, first, last, root }, status) {
  const stage = ["final", "published", "certified", "anchored"].find((name) => BigInt(last) <= BigInt(status[name] ?? 0));
  const count = whole(BigInt(last) - BigInt(first) + 1n);
  return [link(`batch ${number}`, whole(number)), html("span", { class: "hash" }, root.slice(0, 12)), stage ?? ("final" in status ? "executed" : "unknown"), count];
}

// A panel keeps what it last showed, and says why that may be old.
function showPanel(id, { value, reason }) {
  const hasOld = byId(id).querySelector("table") !== null;
  write(`${id}-problem`, reason && hasOld ? `Out of date: ${reason.message}` : "");
  if (!reason || !hasOld) update(byId(id), reason ? [note(`Cannot be shown: ${reason.message}`)] : value);
}

async function recentEntries(status) {
  await fetchEntries(Number(status.reached));
  const headings = ["seq", "time (UTC)", "operation", "asset", "accounts", "result", "amount"];
  return [
    entries.length ? grid(headings, entries.map(entryRow)) : note("None."),
    ...(status.executed ? [] : [note("There may be later ones, of which this gateway has not heard.")]),
  ];
}

async function recentBatches(status) {
  if (!status.batch && (batches.size > 0 || status.anchored > 0)) throw { message: "no archive gives the latest header" };
  const rows = (status.batch ? await fetchBatches(status.batch) : []).map((header) => batchRow(header, status));
  return [grid(["batch", "state root", "stage", "transactions"], rows)];
}

export async function showRecent(status) {
  const recent = recentEntries(status);
  const accounts = recent.then(() => (status.broker === 0 ? [] : activeAccounts()));
  const outcomes = await Promise.allSettled([recent, accounts, recentBatches(status)]);
  ["recent", "accounts", "batches"].forEach((id, place) => showPanel(id, outcomes[place]));
}
