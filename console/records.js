// A transaction, an asset and a batch, each as the parts of a card.

import { call, session } from "./api.js";
import { assetLink, cashOf, figure, inWords, learnSymbols, priceInWords } from "./assets.js";
import { instructionLink, openInstruction } from "./open-items.js";
import { accountLink, decimal, grid, html, link, moment, table, whole } from "./page.js";
import { stagesOf } from "./panels.js";

const LEGS_SHOWN_MAX = 16;
const AMOUNT_MAX = "9223372036854775807";
const ACCOUNT_FIELDS = ["from", "to", "buyer", "seller", "account", "issuer"];
const QUANTITY_FIELDS = ["amount", "quantity", "keep", "units", "supply"];
const CASH_FIELDS = ["cash_amount", "charge_max", "limit", "tolerance"];
// Their result's amount is of the asset's cash.
const PAID_IN_CASH = ["trade", "redeem", "declare", "coupon", "strike", "pay_holders"];

// What a result's amount means, where it is not what was moved.
const MEANINGS = {
  instruct: () => "matched",
  cancel: () => "cancelled",
  declare: (words) => `${words} reserved`,
  coupon: (words) => `${words} reserved`,
  strike: (words) => `${words} reserved`,
  fill_orders: (count) => `${count} ${count === "1" ? "order" : "orders"}`,
};

// Of another's payout, a broker gets its own legs, and 0 in place of the range and the total.
const isExcerpt = ({ op, count }) => ["pay_holders", "fill_orders"].includes(op) && Number(count) === 0;

export function amountOf({ tx, amount = "0", legs }) {
  const asset = PAID_IN_CASH.includes(tx.op) ? cashOf(tx.asset) : (tx.asset ?? legs[0]?.asset);
  const words = tx.op === "fill_orders" ? whole(amount) : inWords(asset, amount);
  if (!isExcerpt(tx)) return amount === "0" ? "" : (MEANINGS[tx.op]?.(words) ?? words);
  const paid = legs.filter((leg) => leg.kind === "payout").reduce((sum, leg) => sum + BigInt(leg.amount), 0n);
  return tx.op === "pay_holders" && paid > 0n ? `${inWords(asset, paid)} in your legs` : "";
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

// The rows of a transaction's or an asset's fields. The two fields of a coupon's rate make one.
function fieldRows({ coupon_hundredths = 0, ...record }, asset = record.asset, legs = []) {
  const coupon = (bps) => ["coupon", `${decimal(100 * bps + Number(coupon_hundredths), 4, 0)}%`];
  return Object.entries(record).map(([name, value]) => (name === "coupon_bps" ? coupon(value) : field(name, value, asset, record, legs)));
}

// An item names no asset, so only a delivery that is surely its own can say what a whole unit is.
function quantityOf({ seller, buyer, quantity }, legs) {
  const isItsOwn = (leg) => leg.kind === "delivery" && [leg.from, leg.to, leg.amount].join() === [seller, buyer, quantity].join();
  const [asset, ...others] = new Set(legs.filter(isItsOwn).map((leg) => leg.asset));
  return asset === undefined || others.length > 0 ? `${whole(quantity)} smallest units` : inWords(asset, quantity);
}

function field(name, value, asset, record, legs) {
  if (name === "charge_max" && String(value) === AMOUNT_MAX) return [name, "no cap"];
  if (name === "by") return [name, Number(value) === 0 ? "the venue" : `broker ${value}`];
  if (ACCOUNT_FIELDS.includes(name)) return [name, link(`account ${value}`)];
  if (name === "asset" || name === "cash") return [name, assetLink(value)];
  if (QUANTITY_FIELDS.includes(name)) return [name, inWords(asset, value)];
  if (CASH_FIELDS.includes(name)) return [name, inWords(cashOf(asset), value)];
  if (name === "price") return [name, priceInWords(asset, value)];
  if (name === "rate") {
    const share = Number(value) / Number(record.per ?? 1e12);
    return [name, `${whole(value)}, or ${Number((100 * share).toPrecision(12))} for each 100 units`];
  }
  if (name === "items") {
    const item = (it) => html("div", {}, instructionLink(it), it.quantity === undefined ? "" : `, for ${quantityOf(it, legs)}`);
    return [name, html("div", {}, ...value.map(item))];
  }
  if (name === "txs")
    return [name, html("div", {}, ...value.map((inner) => table(fieldRows(inner))))];
  return [name, name === "wasm" ? `a module of ${whole(atob(value).length)} bytes` : String(value)];
}

// The fields in which an `instruct` differs from the instruction that is open now.
async function differences(tx) {
  const open = await openInstruction(`${tx.seller}/${tx.buyer}/${tx.ref}`).catch(() => null);
  await learnSymbols([open?.asset]);
  const names = ["asset", "quantity", "cash_amount", "settle_date"].filter((name) => open && String(tx[name] ?? 0) !== String(open[name]));
  return names.map((name) => ["differs", html("span", {}, `${name}: the other side has `, field(name, open[name], open.asset, open)[1])]);
}

export async function transaction(seq, from = 1) {
  const { entry, stage, batch } = await call(`v1/transactions/${seq}`);
  const place = batch === null ? "not sealed yet" : link(`batch ${batch}`);
  const skipped = Math.max(from - 1, 0);
  const legs = entry.legs.slice(skipped, skipped + LEGS_SHOWN_MAX);
  const isWithheld = ([name]) => isExcerpt(entry.tx) && ["first", "count"].includes(name);
  await learnSymbols([entry.tx, ...(entry.tx.txs ?? []), ...legs].map(({ asset }) => asset));
  const amount = amountOf(entry) && `, ${entry.tx.op in MEANINGS ? "" : "for "}${amountOf(entry)}`;
  const result = html("b", { class: entry.status === "ok" ? "teal" : "red" }, entry.status + amount);
  // The venue is shown brokers' references too, but a search with its key finds only its own.
  const reference = (query, text = query) => (session.broker > 0 || Number(entry.tx.by) === 0 ? link(query, text) : text);
  const rows = [
    ["result", result],
    ...(entry.reason === undefined ? [] : [["reason", entry.reason]]),
    ...(entry.tx.op === "instruct" && entry.status === "mismatch" ? await differences(entry.tx) : []),
    ...(entry.member === undefined ? [] : [["failed at", `member ${entry.member}, counted from 0`]]),
    ["sequenced", `${moment(entry.time)} UTC`],
    ["business day", entry.date],
    ...(entry.id === undefined ? [] : [["id", reference(entry.id, hash(entry.id))]]),
    ...(entry.stream === undefined ? [] : [["stream", reference(`${entry.stream}/${entry.number}`)]]),
    ...fieldRows(entry.tx, entry.tx.asset, entry.legs).filter((it) => !isWithheld(it)),
    ...("seller" in entry.tx && "ref" in entry.tx ? [["instruction", instructionLink(entry.tx)]] : []),
    ["in", place],
  ];
  const legRow = (leg) => [leg.kind, accountLink(leg.from), accountLink(leg.to), assetLink(leg.asset), figure(leg.asset, leg.amount)];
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
  const { asset, suspended, paying, forward, cycle, record_date, tracked, due, cycles = [], ...record } = await call(`v1/assets/${number}`);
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
  const cycleRow = ({ cycle, orders, cash_amount, units }) => [cycle, whole(orders), inWords(record.cash, cash_amount), inWords(asset, units)];
  return [
    table(fieldRows(record, asset)),
    ...states.filter(([holds]) => holds).map(([, tone, text]) => html("p", { class: `key ${tone}` }, text)),
    ...(cycles.length ? [grid(["cycle", "orders", "to invest", "to redeem"], cycles.map(cycleRow), 3)] : []),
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
