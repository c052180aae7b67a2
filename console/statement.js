// An account: its record, its balances, its open items and a page of its statement.

import { balances } from "./accounts.js";
import { call, session } from "./api.js";
import { assetLink, figure, learnSymbols } from "./assets.js";
import { orders, reservations } from "./open-items.js";
import { accountLink, grid, html, link, moment, note, whole } from "./page.js";

const ITEMS_SHOWN_MAX = 8;
const LINES_SHOWN_MAX = 12;
const PAGE_LINES = 300;

// For each account, the first transaction of the lines that were last shown. No later search need look before it.
const starts = new Map();

// A statement cannot span a time in which another broker carried the account. Then this gives a page from before that
// time, and `returns` says where the account came back.
async function pageOf(account, from, to, limit) {
  const ask = (last) => call(`v1/accounts/${account}/statement?from=${from}&to=${last}&limit=${limit}`);
  return ask(to).catch(async (error) => {
    if (error.code !== "forbidden" || !error.next) throw error;
    return { ...(await ask(error.next - 1)), returns: Number(error.next) };
  });
}

// The API pages forwards only, so the latest lines are found by bisection. `before` holds the last lines before `low`,
// and `after` all those after `high`.
async function latestPage(account, end) {
  let [low, high, before, after] = [starts.get(account) ?? 1, end, [], []];
  for (let from = low; low <= high && after.length < LINES_SHOWN_MAX; from = Math.ceil((low + high) / 2)) {
    const { lines, next, returns } = await pageOf(account, from, high, PAGE_LINES);
    if (returns) {
      starts.set(account, returns);
      return latestPage(account, end);
    }
    if (!next) [high, after] = [from - 1, [...lines, ...after]];
    else if (Number(next) > from && lines.length > 0) [low, before] = [Number(next), lines];
    else throw { code: "unavailable", message: "the archives are behind" };
  }
  // A page ends with a whole transaction, so it may be short. Then nothing is known of the lines before it.
  const lines = [...before, ...after].slice(-LINES_SHOWN_MAX);
  if (lines.length === LINES_SHOWN_MAX) starts.set(account, Number(lines[0].seq));
  return { lines };
}

function lineRow({ seq, time, kind, asset, amount, counterparty }) {
  const signed = html("span", { class: amount < 0 ? "" : "good" }, (amount < 0 ? "" : "+") + figure(asset, amount));
  return [link(`transaction ${seq}`, whole(seq)), moment(time), kind, accountLink(counterparty), assetLink(asset), signed];
}

async function statement(account, end, from) {
  const page = await (from === undefined ? latestPage(account, end) : pageOf(account, from, end, LINES_SHOWN_MAX));
  await learnSymbols(page.lines.map((line) => line.asset));
  const ways = [
    link(`account ${account} from 1`, "← first lines"),
    ...(page.next ? [" · ", link(`account ${account} from ${page.next}`, "next lines")] : []),
    ...(page.returns && !page.next ? [" · ", link(`account ${account} from ${page.returns}`, "since it came back from another broker")] : []),
    ...(from === undefined ? [] : [" · ", link(`account ${account}`, "latest")]),
  ];
  const headings = ["seq", "time (UTC)", "kind", "counterparty", "asset", "amount"];
  const lines = page.lines.length ? grid(headings, page.lines.map(lineRow)) : note("No lines.");
  const part = from === undefined ? "the latest lines" : `from transaction ${whole(from)}`;
  return [html("h3", {}, `statement: ${part} `, html("small", {}, ...ways)), html("div", { class: "statement" }, lines)];
}

async function record(number) {
  const { broker, frozen, authorities } = await call(`v1/accounts/${number}`);
  const others = authorities.length ? ` Other brokers that may trade for it: ${whole(authorities.length)}.` : "";
  return [note(`Carried by ${broker === 0 ? "the venue" : `broker ${broker}`}${frozen ? ", and frozen" : ""}.${others}`)];
}

export async function account(number, from) {
  const { seq } = await call("v1/query", { accounts: [] });
  const section = async (name, list) => {
    const parts = session.status?.feature_level < 2 ? [] : await list(number, undefined, ITEMS_SHOWN_MAX).catch((error) => [note(error.message)]);
    return parts.length ? [html("h3", {}, name), ...parts] : [];
  };
  return [
    // The record comes with all the balances, which may be too many. They can still be paged through.
    ...(await record(number).catch((error) => (error.code === "too_large" ? [] : Promise.reject(error)))),
    ...(await balances(number, undefined, ITEMS_SHOWN_MAX)),
    ...(await section("reservations", reservations)),
    ...(await section("orders", orders)),
    ...(await statement(number, Number(seq), from).catch((error) => [note(`No statement: ${error.message}`)])),
  ];
}
