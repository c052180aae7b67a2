// An account: its record, its balances, its open items and a page of its statement.

import { balances } from "./accounts.js";
import { call, page, session } from "./api.js";
import { assetLink, figure, learnSymbols } from "./assets.js";
import { orders, reservations } from "./open-items.js";
import { accountLink, grid, html, link, moment, note, whole } from "./page.js";

const ITEMS_SHOWN_MAX = 8;
const LINES_SHOWN_MAX = 12;
const PAGES_MAX = 8;

// A statement cannot span a time in which another broker carried the account. Then this gives a page from the near side
// of that time, whose `next` leads to the other.
async function pageOf(account, order, from, to, limit) {
  const ask = (from, to) => page(`v1/accounts/${account}/statement`, { order, from, to, limit });
  return ask(from, to).catch(async (error) => {
    if (error.code !== "forbidden" || !error.next) throw error;
    const near = await (order === "newest" ? pageOf(account, order, error.next, to, limit) : ask(from, error.next - 1));
    return { ...near, next: near.next ?? (order === "newest" ? error.next - 1 : error.next) };
  });
}

// Going backwards, a page may be short and yet not the last.
async function linesUpTo(account, to) {
  let [lines, next] = [[], to];
  for (let count = 0; count < PAGES_MAX && next !== undefined && lines.length < LINES_SHOWN_MAX; count++) {
    const earlier = await pageOf(account, "newest", undefined, next, LINES_SHOWN_MAX - lines.length);
    [lines, next] = [[...earlier.lines.toReversed(), ...lines], earlier.next];
  }
  return { lines, next };
}

function lineRow({ seq, time, kind, asset, amount, counterparty, reference = "" }) {
  const signed = html("span", { class: amount < 0 ? "" : "good" }, (amount < 0 ? "" : "+") + figure(asset, amount));
  return [link(`transaction ${seq}`, whole(seq)), moment(time), kind, accountLink(counterparty), reference, assetLink(asset), signed];
}

// It goes forwards `from` a transaction, or else backwards from `to` or from the end.
async function statement(account, end, from, to) {
  const isForwards = from !== undefined;
  const last = Math.min(to ?? end, end);
  const { lines, next } = await (isForwards ? pageOf(account, "oldest", from, end, LINES_SHOWN_MAX) : linesUpTo(account, last));
  await learnSymbols(lines.map((line) => line.asset));
  const [earlier, later] = isForwards ? [from > 1 && from - 1, next] : [next, last < end && last + 1];
  const ways = [
    link(`account ${account} from 1`, "first lines"),
    ...(earlier ? [" · ", link(`account ${account} to ${earlier}`, "← earlier")] : []),
    ...(later ? [" · ", link(`account ${account} from ${later}`, "later →")] : []),
    ...(isForwards || to !== undefined ? [" · ", link(`account ${account}`, "latest")] : []),
  ];
  const headings = ["seq", "time (UTC)", "kind", "counterparty", "reference", "asset", "amount"];
  const part = isForwards ? `from transaction ${whole(from)}` : to === undefined ? "the latest lines" : `up to transaction ${whole(to)}`;
  const shown = lines.length ? grid(headings, lines.map(lineRow)) : note("No lines.");
  return [html("h3", {}, `statement: ${part} `, html("small", {}, ...ways)), html("div", { class: "statement" }, shown)];
}

async function record(number) {
  const { broker, frozen, authorities } = await call(`v1/accounts/${number}`);
  const others = authorities.length ? ` Other brokers that may trade for it: ${whole(authorities.length)}.` : "";
  return [note(`Carried by ${broker === 0 ? "the venue" : `broker ${broker}`}${frozen ? ", and frozen" : ""}.${others}`)];
}

export async function account(number, from, to) {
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
    ...(await statement(number, Number(seq), from, to).catch((error) => [note(`No statement: ${error.message}`)])),
  ];
}
