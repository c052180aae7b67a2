// The search box. A bare number may be a transaction, an account or a batch, so it is looked up as all
// three. What is found is looked up again at every refresh, so a transaction can be watched becoming final.

import { call } from "./api.js";
import { byId, html, link, update, whole } from "./page.js";
import { STAGES } from "./panels.js";

const BALANCES_SHOWN_MAX = 8;
const ACCOUNT_FIELDS = ["from", "to", "buyer", "seller", "account", "issuer"];
const AMOUNT_FIELDS = ["amount", "quantity", "price", "keep", "cash_amount", "units"];

const note = (text) => html("p", { class: "quiet" }, text);

const table = (rows) =>
  html(
    "dl",
    { class: "rows" },
    ...rows.flatMap(([name, value]) => [html("dt", {}, name), html("dd", {}, value)]),
  );

const hash = (text) => html("span", { class: "hash" }, text);

function steps(reached) {
  const names = Object.keys(STAGES);
  const step = (name, place) => html("li", { class: place <= names.indexOf(reached) ? "reached" : "" }, name);
  return html("ol", { class: "steps" }, ...names.map(step));
}

function field([name, value]) {
  if (name === "by") return [name, Number(value) === 0 ? "the venue" : `broker ${value}`];
  if (ACCOUNT_FIELDS.includes(name)) return [name, link(`account ${value}`)];
  if (AMOUNT_FIELDS.includes(name)) return [name, whole(value)];
  if (name === "txs")
    return [name, html("div", {}, ...value.map((inner) => table(Object.entries(inner).map(field))))];
  return [name, name === "wasm" ? `a module of ${whole(atob(value).length)} bytes` : String(value)];
}

async function transaction(seq) {
  const { entry, stage, batch } = await call(`v1/transactions/${seq}`);
  const amount = entry.amount === "0" ? "" : `, for ${whole(entry.amount)}`;
  const result = html("b", { class: entry.status === "ok" ? "teal" : "red" }, entry.status + amount);
  const place = batch === null ? "not sealed yet" : link(`batch ${batch}`);
  return [steps(stage), table([["result", result], ...Object.entries(entry.tx).map(field), ["in", place]])];
}

async function account(number) {
  const { seq, accounts } = await call("v1/query", { accounts: [number] });
  const balances = Object.entries(accounts[0].balances);
  if (balances.length === 0) return [note("It holds nothing, or is not open.")];
  const rows = balances
    .slice(0, BALANCES_SHOWN_MAX)
    .map(([asset, amount]) => [`asset ${asset}`, whole(amount)]);
  const more = balances.length - rows.length;
  return [
    table(rows),
    note(`${more ? `And ${whole(more)} more assets, a` : "A"}s of transaction ${whole(seq)}.`),
  ];
}

async function batch(number) {
  const header = await call(`v1/batches/${number}`);
  const [first, last] = [header.first, header.last].map((seq) => link(`transaction ${seq}`, whole(seq)));
  const rows = [
    ["transactions", html("span", {}, first, " to ", last)],
    ["root before", hash(header.previous_root)],
    ["root after", hash(header.root)],
    ["hash", hash(header.hash)],
    ["parent", header.number > 1 ? link(`batch ${header.number - 1}`, hash(header.parent)) : "none"],
  ];
  return [steps(header.stage), table(rows)];
}

const KINDS = { transaction, account, batch };
const OTHER_WORDS = { tx: "transaction", seq: "transaction" };

async function card(kind, number) {
  const excuse = (error) => [
    note(error.code === "malformed" ? "That number is out of range." : error.message),
  ];
  const parts = await KINDS[kind](number).catch(excuse);
  return html("section", { class: `card ${kind}` }, html("h2", {}, `${kind} ${whole(number)}`), ...parts);
}

async function cards(query) {
  if (query === "") return [];
  const [, word, digits] = /^([a-z]*)[\s#]*(\d[\d,]*)$/.exec(query.toLowerCase()) ?? [];
  const kinds = digits
    ? Object.keys(KINDS).filter((kind) => kind.startsWith(word) || OTHER_WORDS[word] === kind)
    : [];
  if (kinds.length > 0) return Promise.all(kinds.map((kind) => card(kind, digits.replaceAll(",", ""))));
  const advice = `Nothing is called “${query}”. Try a number, or “tx 88”, “account 7” or “batch 3”.`;
  return [html("section", { class: "card" }, note(advice))];
}

// The query is kept in the address, so that results can be linked to and the back button works.
export const currentQuery = () => new URLSearchParams(location.hash.slice(1)).get("find")?.trim() ?? "";

export async function showFound() {
  const query = currentQuery();
  const found = await cards(query);
  if (query === currentQuery()) update(byId("found"), found);
}
