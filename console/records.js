// A transaction, an asset and a batch, each as the parts of a card.

import { call, session } from "./api.js";
import { assetLink, learnSymbols } from "./assets.js";
import { instructionLink } from "./open-items.js";
import { accountLink, grid, html, link, moment, table, whole } from "./page.js";
import { stagesOf } from "./panels.js";

const LEGS_SHOWN_MAX = 16;
const ACCOUNT_FIELDS = ["from", "to", "buyer", "seller", "account", "issuer"];
const AMOUNT_FIELDS = ["amount", "quantity", "price", "keep", "cash_amount", "units", "supply", "charge_max", "limit", "tolerance"];

// What a result's amount means, where it is not what was moved.
const MEANINGS = {
  instruct: () => "matched",
  cancel: () => "cancelled",
  declare: (amount) => `${whole(amount)} reserved`,
  coupon: (amount) => `${whole(amount)} reserved`,
  strike: (amount) => `${whole(amount)} reserved`,
  fill_orders: (amount) => `${whole(amount)} ${amount === "1" ? "order" : "orders"}`,
};

// Of another's payout, a broker gets its own legs, and 0 in place of the range and the total.
const isExcerpt = ({ op, count }) => ["pay_holders", "fill_orders"].includes(op) && Number(count) === 0;

export function amountOf({ tx, amount = "0", legs }) {
  if (!isExcerpt(tx)) return amount === "0" ? "" : (MEANINGS[tx.op] ?? whole)(amount);
  const paid = legs.filter((leg) => leg.kind === "payout").reduce((sum, leg) => sum + BigInt(leg.amount), 0n);
  return tx.op === "pay_holders" && paid > 0n ? `${whole(paid)} in your legs` : "";
}

const hash = (text) => html("span", { class: "hash" }, text);

// What has only a certificate becomes final without being published.
function steps(reached, seq) {
  const names = stagesOf(session.status ?? { nodes: [] });
  const isSkipped = names.includes("certified") && reached === "final" && BigInt(seq) > BigInt(session.status.published ?? 0);
  const isReached = (name, place) => place <= names.indexOf(reached) && !(name === "published" && isSkipped);
  const step = (name, place) => html("li", { class: isReached(name, place) ? "reached" : "" }, name);
  return html("ol", { class: "steps" }, ...names.map(step));
}

function field([name, value], _, fields) {
  if (name === "by") return [name, Number(value) === 0 ? "the venue" : `broker ${value}`];
  if (ACCOUNT_FIELDS.includes(name)) return [name, link(`account ${value}`)];
  if (name === "asset" || name === "cash") return [name, assetLink(value)];
  if (AMOUNT_FIELDS.includes(name)) return [name, whole(value)];
  if (name === "rate") {
    const share = Number(value) / Number(new Map(fields).get("per") ?? 1e12);
    return [name, `${whole(value)}, or ${Number((100 * share).toPrecision(12))} for each 100 units`];
  }
  if (name === "items") {
    const item = (it) => html("div", {}, instructionLink(it), it.quantity === undefined ? "" : `, for ${whole(it.quantity)} units`);
    return [name, html("div", {}, ...value.map(item))];
  }
  if (name === "txs")
    return [name, html("div", {}, ...value.map((inner) => table(Object.entries(inner).map(field))))];
  return [name, name === "wasm" ? `a module of ${whole(atob(value).length)} bytes` : String(value)];
}

export async function transaction(seq, from = 1) {
  const { entry, stage, batch } = await call(`v1/transactions/${seq}`);
  const amount = amountOf(entry) && `, ${entry.tx.op in MEANINGS ? "" : "for "}${amountOf(entry)}`;
  const result = html("b", { class: entry.status === "ok" ? "teal" : "red" }, entry.status + amount);
  const place = batch === null ? "not sealed yet" : link(`batch ${batch}`);
  const skipped = Math.max(from - 1, 0);
  const legs = entry.legs.slice(skipped, skipped + LEGS_SHOWN_MAX);
  const isWithheld = ([name]) => isExcerpt(entry.tx) && ["first", "count"].includes(name);
  await learnSymbols([entry.tx, ...(entry.tx.txs ?? []), ...legs].map(({ asset }) => asset));
  // The venue is shown brokers' references too, but a search with its key finds only its own.
  const reference = (query, text = query) => (session.broker > 0 || Number(entry.tx.by) === 0 ? link(query, text) : text);
  const rows = [
    ["result", result],
    ...(entry.reason === undefined ? [] : [["reason", entry.reason]]),
    ...(entry.member === undefined ? [] : [["failed at", `member ${entry.member}, counted from 0`]]),
    ["sequenced", `${moment(entry.time)} UTC`],
    ["business day", entry.date],
    ...(entry.id === undefined ? [] : [["id", reference(entry.id, hash(entry.id))]]),
    ...(entry.stream === undefined ? [] : [["reference", reference(`${entry.stream}/${entry.number}`)]]),
    ...Object.entries(entry.tx).filter((it) => !isWithheld(it)).map(field),
    ...("seller" in entry.tx && "ref" in entry.tx ? [["instruction", instructionLink(entry.tx)]] : []),
    ["in", place],
  ];
  const legRow = (leg) => [leg.kind, accountLink(leg.from), accountLink(leg.to), assetLink(leg.asset), whole(leg.amount)];
  const more = entry.legs.length - skipped - legs.length;
  const ways = [
    ...(skipped ? [link(`transaction ${seq}`, "← first legs")] : []),
    ...(more > 0 ? [link(`transaction ${seq} from ${skipped + legs.length + 1}`, `${whole(more)} more legs →`)] : []),
  ];
  return [
    steps(stage, seq),
    table(rows),
    ...(legs.length ? [grid(["leg", "from", "to", "asset", "amount"], legs.map(legRow))] : []),
    ...(ways.length ? [html("p", { class: "quiet pager" }, ...ways)] : []),
  ];
}

export async function asset(number) {
  const { asset, suspended, paying, forward, cycle, record_date, tracked, due, ...record } = await call(`v1/assets/${number}`);
  await learnSymbols([asset, record.cash]);
  const hasMatured = record.maturity <= session.date;
  const isUnmatured = record.maturity === undefined || record.maturity > session.date;
  const states = [
    [hasMatured, "amber", "It has matured, and takes no trades or orders."],
    [suspended, "amber", "Suspended: it cannot move now."],
    [due <= session.date, "amber", `Its payment of ${due} is overdue.`],
    [due > session.date, "blue", `Its next payment is due on ${due}.`],
    [tracked && due === undefined, "teal", "It is redeemed."],
    [tracked === false && isUnmatured, "amber", "It is not tracked, so the venue does not know which of its payments are settled."],
    [paying, "teal", "An event is being paid to its holders."],
    [record_date, "blue", `The record date of its next event is ${record_date}.`],
    [forward && isUnmatured, "blue", "It takes orders at a price that is not yet known."],
    [cycle === "closed", "blue", "A cycle of orders is closed, and waits for its price."],
    [cycle === "struck", "teal", "A cycle of orders has its price, and is being filled."],
  ];
  return [
    table(Object.entries(record).map(field)),
    ...states.filter(([holds]) => holds).map(([, tone, text]) => html("p", { class: `key ${tone}` }, text)),
    html("p", { class: "quiet" }, link(`holders ${asset}`, "its holders")),
  ];
}

export async function batch(number) {
  const header = await call(`v1/batches/${number}`);
  const [first, last] = [header.first, header.last].map((seq) => link(`transaction ${seq}`, whole(seq)));
  const rows = [
    ["transactions", html("span", {}, first, " to ", last)],
    ["root before", hash(header.previous_root)],
    ["root after", hash(header.root)],
    ["hash", hash(header.hash)],
    ["parent", header.number > 1 ? link(`batch ${header.number - 1}`, hash(header.parent)) : "none"],
  ];
  return [steps(header.stage, header.last), table(rows)];
}
