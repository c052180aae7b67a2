// What is agreed and not yet settled: instructions, reservations and orders.

import { call, page, session } from "./api.js";
import { assetLink, cashOf, figure, inWords, learnSymbols } from "./assets.js";
import { accountLink, byId, grid, html, link, note, paced, pager, table, update } from "./page.js";
import { hasClerk } from "./panels.js";

const PAGE_ROWS = 20;
const PANEL_ROWS = 8;

const WAITS = {
  match: "agreement",
  date: "its date",
  hold: "a hold to be lifted",
  securities: "securities",
  cash: "cash",
};

export const instructionLink = ({ seller, buyer, ref }) => link(`instruction ${seller}/${buyer}/${ref}`, `${seller}/${buyer}/${ref}`);

function wait({ waiting_for: cause, seller_side }) {
  const key = (tone, text) => html("span", { class: `key ${tone}` }, text);
  if (cause === undefined) return session.status && !hasClerk(session.status) ? key("amber", "a settle: no clerk is ready") : key("teal", "its turn");
  if (cause === "day_closed") return key("blue", "the next business day");
  if (cause === "match") return key("blue", `the ${seller_side.agreed ? "buyer" : "seller"}'s ${WAITS.match}`);
  return key(["date", "hold"].includes(cause) ? "blue" : "amber", WAITS[cause] ?? cause);
}

export async function instructions(state, after, limit = PAGE_ROWS) {
  const { instructions, next } = await page("v1/instructions", { state: state?.toLowerCase(), after, limit }).catch((error) => {
    const advice = `No instruction can wait for “${state}”. Try ${Object.keys(WAITS).join(", ")}.`;
    throw error.code === "malformed" && !after ? { message: advice } : error;
  });
  await learnSymbols(instructions.map(({ asset }) => asset));
  const row = (it) => [instructionLink(it), assetLink(it.asset), it.settle_date, wait(it), figure(it.asset, it.quantity), inWords(cashOf(it.asset), it.cash_amount)];
  const headings = ["seller/buyer/ref", "asset", "settles on", "waiting for", "quantity", "cash"];
  const filters = Object.keys(WAITS).flatMap((cause) => [" · ", link(`instructions ${cause}`, cause)]);
  return [
    instructions.length ? grid(headings, instructions.map(row), 2) : note(next ? "None so far." : "None."),
    ...pager(state ? `instructions ${state}` : "instructions", after, next),
    html("p", { class: "quiet" }, "Show those waiting for: ", link("instructions", "anything"), ...filters),
  ];
}

// The venue keeps no record of an instruction that is over, but for its transactions.
function closedInstruction(name) {
  const [seller, buyer] = name.split("/");
  const never = session.broker === 0 ? "it was never given" : "it was never given for an account of yours";
  return [
    note(`It is not open. Either it has settled, or it was cancelled, or ${never}.`),
    html("p", { class: "quiet" }, "A settlement is in the statements of ", link(`account ${seller}`), " and ", link(`account ${buyer}`), "."),
  ];
}

export async function instruction(name) {
  const it = await call(`v1/instructions/${name}`).catch((error) => (error.code === "not_found" ? null : Promise.reject(error)));
  if (it === null) return closedInstruction(name);
  await learnSymbols([it.asset]);
  const side = (account, { agreed, held, cancelling }) => {
    const facts = [agreed ? "has agreed" : "has not agreed", ...(held ? ["holds it"] : []), ...(cancelling ? ["asks to cancel"] : [])];
    return html("span", {}, link(`account ${account}`), ` ${facts.join(", and ")}`);
  };
  const rows = [
    ["waiting for", wait(it)],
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

export const showInstructions = paced(async () => {
  const excuse = (error) => [note(`Cannot be shown: ${error.message}`)];
  update(byId("instructions"), await instructions(undefined, undefined, PANEL_ROWS).catch(excuse));
});
