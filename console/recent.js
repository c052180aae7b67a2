// The latest transactions that the key may see, a broker's accounts among them, and the latest batches.

import { accountsGrid, isOwn } from "./accounts.js";
import { call } from "./api.js";
import { assetLink, learnSymbols } from "./assets.js";
import { accountLink, byId, clock, grid, html, link, note, update, whole } from "./page.js";
import { amountOf } from "./records.js";

const ROWS = 10;
const PAGE_ENTRIES = 200;
// How far back to look for a broker whose entries are rare.
const REACH_MAX = 32_768;

let entries = [];
// How many transactions to look back over. It adapts, so that a page holds the latest and not too many more.
let reach = ROWS;
const batches = new Map();
// The broker's own accounts that its entries have named, the most recent last.
const active = new Set();

async function fetchEntries(executed) {
  const known = Number(entries[0]?.seq ?? 0);
  const from = Math.max(executed - reach + 1, entries.length < ROWS ? 1 : known + 1);
  const page = (await call(`v1/log?from=${from}&limit=${PAGE_ENTRIES}`)).entries;
  if (page.length === PAGE_ENTRIES && reach > ROWS) reach = Math.max(reach / 4, ROWS) | 0;
  else if (page.length < ROWS) reach = Math.min(reach * 4, REACH_MAX);
  const bySeq = new Map([...entries, ...page].map((entry) => [entry.seq, entry]));
  entries = [...bySeq.values()].sort((left, right) => right.seq - left.seq).slice(0, ROWS);
  await learnSymbols(entries.map((entry) => entry.tx.asset));
}

function entryRow({ seq, time, tx, status, amount }) {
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
    amountOf({ tx, amount }),
  ];
}

async function activeAccounts() {
  for (const account of entries.toReversed().flatMap(({ legs }) => legs.slice(0, ROWS).flatMap(({ from, to }) => [from, to]))) {
    if (account === undefined || !(await isOwn(account))) continue;
    active.delete(account);
    active.add(account);
  }
  const shown = [...active].slice(-ROWS).sort((left, right) => left - right);
  return [shown.length ? await accountsGrid(shown) : note("None lately.")];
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

export async function showRecent(status) {
  // The health line says when the cluster is in trouble. These panels just keep what they last showed.
  const [accounts, headers] = await Promise.allSettled([
    fetchEntries(Number(status.reached)).then(() => status.broker !== 0 && activeAccounts()),
    status.batch ? fetchBatches(status.batch) : [],
  ]);
  const headings = ["seq", "time (UTC)", "operation", "asset", "accounts", "result", "amount"];
  const excuse = accounts.reason ? `Cannot be shown: ${accounts.reason.message}` : "None lately.";
  update(byId("recent"), [entries.length ? grid(headings, entries.map(entryRow)) : note(excuse)]);
  if (accounts.value) update(byId("accounts"), accounts.value);
  if (headers.value) {
    const rows = headers.value.map((header) => batchRow(header, status));
    update(byId("batches"), [grid(["batch", "state root", "stage", "transactions"], rows)]);
  }
}
