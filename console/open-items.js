// What is agreed and not yet settled: instructions, reservations and orders.

import { call, page, session } from "./api.js";
import { assetLink, cashOf, figure, inWords, learnSymbols } from "./assets.js";
import { accountLink, grid, html, link, note, pager, table, whole } from "./page.js";
import { hasClerk } from "./panels.js";

const PAGE_ROWS = 20;

export const WAITS = {
  match: "agreement",
  date: "its date",
  hold: "a hold to be lifted",
  securities: "securities",
  cash: "cash",
};

export const instructionLink = ({ seller, buyer, ref }) => link(`instruction ${seller}/${buyer}/${ref}`, `${seller}/${buyer}/${ref}`);

export function wait({ waiting_for: cause = "ready", seller_side }) {
  const key = (tone, text) => html("span", { class: `key ${tone}` }, text);
  if (cause === "ready") return session.status && !hasClerk(session.status) ? key("amber", "a settle: no clerk is ready") : key("teal", "its turn");
  if (cause === "day_closed") return key("blue", "the next business day");
  if (cause === "match" && seller_side) return key("blue", `the ${seller_side.agreed ? "buyer" : "seller"}'s ${WAITS.match}`);
  return key(["match", "date", "hold"].includes(cause) ? "blue" : "amber", WAITS[cause] ?? cause);
}

export async function instructionGrid(instructions) {
  await learnSymbols(instructions.map(({ asset }) => asset));
  const date = ({ settle_date }) => (settle_date < session.date ? html("span", { class: "bad" }, settle_date) : settle_date);
  // A phone has no room for the date.
  const name = (it) => html("span", {}, instructionLink(it), ...(it.settle_date < session.date ? [html("span", { class: "overdue" })] : []));
  const row = (it) => [name(it), assetLink(it.asset), date(it), wait(it), figure(it.asset, it.quantity), inWords(cashOf(it.asset), it.cash_amount)];
  return grid(["seller/buyer/ref", "asset", "settles on", "waiting for", "quantity", "cash"], instructions.map(row), 2);
}

export function filters() {
  const ways = ["overdue", ...Object.keys(WAITS)].flatMap((cause) => [" · ", link(`instructions ${cause}`, cause)]);
  return html("p", { class: "quiet" }, "List: ", link("instructions", "all"), ...ways);
}

export async function instructions(state, after) {
  const { instructions, next } = await page("v1/instructions", { state: state?.toLowerCase(), after, limit: PAGE_ROWS }).catch((error) => {
    const advice = `No instruction can wait for “${state}”. Try ${Object.keys(WAITS).join(", ")}, or overdue.`;
    throw error.code === "malformed" && !after ? { message: advice } : error;
  });
  return [
    instructions.length ? await instructionGrid(instructions) : note(next ? "None so far." : "None."),
    ...pager(state ? `instructions ${state}` : "instructions", after, next),
    filters(),
  ];
}

// Resolves to null if it is not open.
export const openInstruction = (name) => call(`v1/instructions/${name}`).catch((error) => (error.code === "not_found" ? null : Promise.reject(error)));

function stepRow({ seq, date, tx, amount }, staysOpen) {
  const step = {
    instruct: amount === "0" ? "instructed" : "instructed, which matched",
    set_hold: tx.held ? "put it on hold" : "lifted its hold",
    cancel: amount === "0" ? "asked to cancel" : "cancelled",
    settle: staysOpen ? "settled in part" : "settled",
  }[tx.op];
  return [link(`transaction ${seq}`, whole(seq)), date, Number(tx.by) === 0 ? "the venue" : `broker ${tx.by}`, step];
}

// Whether the instruction was still open after each step. A matched one takes an `instruct` only once it has ended.
async function openAfter(name, life) {
  let [next, following] = [life.next, undefined];
  while (next && !following && life.entries.at(-1)?.tx.op === "settle") {
    ({ next, entries: [following] } = await page(`v1/instructions/${name}/history`, { from: next, limit: 1 }));
  }
  return life.entries.map((_, place) => {
    const after = life.entries[place + 1] ?? following;
    return after ? after.tx.op !== "instruct" : life.state === "open";
  });
}

// What an instruction that has ended was for. Two halves may differ in their cash, and then only the `settle` shows what was paid.
async function endedTerms({ entries }) {
  const halves = entries.map(({ tx }) => tx).filter(({ op }) => op === "instruct");
  const tx = halves.at(-1);
  if (!tx) return [];
  await learnSymbols([tx.asset]);
  const cash = halves.every((it) => it.cash_amount === tx.cash_amount) ? [["cash", inWords(cashOf(tx.asset), tx.cash_amount ?? 0)]] : [];
  return [["asset", assetLink(tx.asset)], ["quantity", figure(tx.asset, tx.quantity)], ...cash];
}

export async function instruction(name, from) {
  const [it, life] = await Promise.all([openInstruction(name), page(`v1/instructions/${name}/history`, { from, limit: PAGE_ROWS }).catch((error) => error)]);
  const terms = it ? await openTerms(it) : [];
  // The history needs an archive, and the terms do not.
  if (life.code && it) return [...terms, note(`No history: ${life.message}`)];
  if (life.code) throw life.code === "not_found" ? { message: `It was never given${session.broker === 0 ? "" : " for an account of yours"}.` } : life;
  const state = { settled: ["teal", "settled"], cancelled: ["red", "cancelled"], unknown: ["red", "not open, and not indexed"] }[life.state];
  const staysOpen = await openAfter(name, life);
  return [
    ...(state ? [table([["state", html("b", { class: state[0] }, state[1])], ...(life.next || from ? [] : await endedTerms(life))])] : terms),
    html("div", { class: "life" }, grid(["seq", "business day", "by", "step"], life.entries.map((entry, place) => stepRow(entry, staysOpen[place])), 0)),
    ...pager(`instruction ${name}`, from, life.next),
    ...(life.known_from ? [note(`What happened before transaction ${whole(life.known_from)} is not indexed.`)] : []),
  ];
}

async function openTerms(it) {
  await learnSymbols([it.asset]);
  const side = (account, { agreed, held, cancelling }) => {
    const facts = [agreed ? "has agreed" : "has not agreed", ...(held ? ["holds it"] : []), ...(cancelling ? ["asks to cancel"] : [])];
    return html("span", {}, link(`account ${account}`), ` ${facts.join(", and ")}`);
  };
  const rows = [
    ["waiting for", wait(it)],
    ...(it.shortfall ? [["shortfall", `${inWords(it.shortfall_asset, it.shortfall)} in account ${it.shortfall_account}`]] : []),
    ["seller", side(it.seller, it.seller_side)],
    ["buyer", side(it.buyer, it.buyer_side)],
    ["asset", assetLink(it.asset)],
    ["left to deliver", figure(it.asset, it.quantity)],
    ["left to pay", inWords(cashOf(it.asset), it.cash_amount)],
    ["settles on", it.settle_date],
    ["in parts", it.partial ? "allowed" : "not allowed"],
  ];
  return [table(rows)];
}

// This and the next give nothing for an account that has none.
export async function reservations(account, after, limit = PAGE_ROWS) {
  const { reservations, next } = await page(`v1/accounts/${account}/reservations`, { after, limit });
  await learnSymbols(reservations.map(({ asset }) => asset));
  const rows = reservations.map((it) => [it.ref, accountLink(it.to), it.until ?? "no end date", assetLink(it.asset), figure(it.asset, it.amount)]);
  const headings = ["ref", "for account", "until", "asset", "amount"];
  return [...(rows.length ? [grid(headings, rows)] : []), ...pager(`reservations ${account}`, after, next)];
}

export async function orders(account, after, limit = PAGE_ROWS) {
  const { orders, next } = await page(`v1/accounts/${account}/orders`, { after, limit });
  await learnSymbols(orders.map(({ asset }) => asset));
  const rows = orders.map((it) => [assetLink(it.asset), it.cycle, inWords(cashOf(it.asset), it.cash_amount), figure(it.asset, it.units)]);
  const headings = ["asset", "cycle", "cash to invest", "units to redeem"];
  return [...(rows.length ? [grid(headings, rows, 2)] : []), ...pager(`orders ${account}`, after, next)];
}
