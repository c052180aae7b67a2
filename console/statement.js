// An account: its record, its balances and a page of its statement.

import { call } from "./api.js";
import { assetLink, learnSymbols } from "./assets.js";
import { accountLink, grid, html, link, moment, note, table, whole } from "./page.js";

const BALANCES_SHOWN_MAX = 8;
const LINES_SHOWN_MAX = 12;
const PAGE_LINES = 300;
// Each try looks at a sixteenth of what the one before did, so this many cover any history.
const TRIES_MAX = 10;

// For each account, a transaction from which one page reached the end of its statement.
const starts = new Map();

// The API pages forwards only, so the latest lines are found by starting ever closer to the end.
async function latestPage(account, end) {
  let page;
  for (let tries = 0, from = starts.get(account) ?? 1; tries < TRIES_MAX; tries++) {
    const later = await call(`v1/accounts/${account}/statement?from=${from}&to=${end}&limit=${PAGE_LINES}`);
    if (page && later.lines.length === 0) break;
    page = later;
    starts.set(account, from);
    if (!page.next) break;
    from = Math.max(Number(page.next) - LINES_SHOWN_MAX, end - Math.floor((end - from) / 16));
  }
  return { ...page, lines: page.lines.slice(-LINES_SHOWN_MAX) };
}

function lineRow({ seq, time, kind, asset, amount, counterparty }) {
  const signed = html("span", { class: amount < 0 ? "" : "good" }, (amount < 0 ? "" : "+") + whole(amount));
  return [link(`transaction ${seq}`, whole(seq)), moment(time), kind, accountLink(counterparty), assetLink(asset), signed];
}

async function statement(account, end, from) {
  const page = await (from === undefined
    ? latestPage(account, end)
    : call(`v1/accounts/${account}/statement?from=${from}&to=${end}&limit=${LINES_SHOWN_MAX}`));
  await learnSymbols(page.lines.map((line) => line.asset));
  const ways = [
    link(`account ${account} from 1`, "from the start"),
    ...(page.next ? [" · ", link(`account ${account} from ${page.next}`, "next lines")] : []),
    ...(from === undefined ? [] : [" · ", link(`account ${account}`, "latest")]),
  ];
  const headings = ["seq", "time (UTC)", "kind", "counterparty", "asset", "amount"];
  const lines = page.lines.length ? grid(headings, page.lines.map(lineRow)) : note("No lines.");
  return [html("h3", {}, "statement ", html("small", {}, ...ways)), lines];
}

export async function account(number, from) {
  const { seq, broker, frozen, authorities, balances } = await call(`v1/accounts/${number}`);
  const held = Object.entries(balances);
  const shown = held.slice(0, BALANCES_SHOWN_MAX);
  await learnSymbols(shown.map(([asset]) => asset));
  const facts = [
    `Carried by ${broker === 0 ? "the venue" : `broker ${broker}`}${frozen ? ", and frozen" : ""}.`,
    authorities.length ? `Other brokers that may trade for it: ${whole(authorities.length)}.` : "",
    held.length > shown.length ? `It holds ${whole(held.length - shown.length)} more assets.` : "",
    `As of transaction ${whole(seq)}.`,
  ];
  return [
    table(shown.map(([asset, amount]) => [assetLink(asset), whole(amount)])),
    note(facts.join(" ")),
    ...(await statement(number, Number(seq), from).catch((error) => [note(`No statement: ${error.message}`)])),
  ];
}
