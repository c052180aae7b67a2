// The search box. A bare number may be a transaction, an account or a batch, so it is looked up as all
// three. A UUID is a request's id, `desk-7/1041` a reference on a stream, and anything else may be an asset's symbol.
//
// What is found is looked up again at every refresh, so a transaction can be watched becoming final.

import { accounts } from "./accounts.js";
import { call, session } from "./api.js";
import { assetLink, assetsCalled, learnSymbols } from "./assets.js";
import { accountLink, byId, grid, html, link, moment, note, table, update, whole } from "./page.js";
import { STAGES } from "./panels.js";
import { account } from "./statement.js";

const LEGS_SHOWN_MAX = 16;
const REQUEST_SHOWN_MAX = 3;
const ASSETS_SHOWN_MAX = 6;
const ACCOUNT_FIELDS = ["from", "to", "buyer", "seller", "account", "issuer"];
const AMOUNT_FIELDS = ["amount", "quantity", "price", "keep", "cash_amount", "units", "supply", "charge_max"];

const hash = (text) => html("span", { class: "hash" }, text);

function steps(reached) {
  const names = Object.keys(STAGES);
  const step = (name, place) => html("li", { class: place <= names.indexOf(reached) ? "reached" : "" }, name);
  return html("ol", { class: "steps" }, ...names.map(step));
}

function field([name, value]) {
  if (name === "by") return [name, Number(value) === 0 ? "the venue" : `broker ${value}`];
  if (ACCOUNT_FIELDS.includes(name)) return [name, link(`account ${value}`)];
  if (name === "asset" || name === "cash") return [name, assetLink(value)];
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
  const legs = entry.legs.slice(0, LEGS_SHOWN_MAX);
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
    ...Object.entries(entry.tx).map(field),
    ["in", place],
  ];
  const legRow = (leg) => [leg.kind, accountLink(leg.from), accountLink(leg.to), assetLink(leg.asset), whole(leg.amount)];
  const more = entry.legs.length - legs.length;
  return [
    steps(stage),
    table(rows),
    ...(legs.length ? [grid(["leg", "from", "to", "asset", "amount"], legs.map(legRow))] : []),
    ...(more ? [note(`And ${whole(more)} more legs.`)] : []),
  ];
}

async function asset(number) {
  const { asset, ...record } = await call(`v1/assets/${number}`);
  await learnSymbols([asset, record.cash]);
  return [table(Object.entries(record).map(field))];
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

const KINDS = { transaction, account, accounts, batch, asset };
const OTHER_WORDS = { tx: "transaction", seq: "transaction" };

async function card(kind, number, from) {
  const excuse = (error) => [
    note(error.code === "malformed" ? "That number is out of range." : error.message),
  ];
  const parts = await KINDS[kind](number, from).catch(excuse);
  return html("section", { class: `card ${kind}` }, html("h2", {}, `${kind} ${whole(number)}`), ...parts);
}

const noteCard = (text) => html("section", { class: "card remark" }, note(text));

// What the caller sent under an id or a reference.
async function sent(path) {
  const scope = "Each broker has its own ids and references, and the venue's key finds only the venue's own";
  const advice = "For a broker's, use that broker's key, or the transaction's number.";
  const caveat = (text) => (session.broker > 0 ? [] : [noteCard(`${scope}${text}. ${advice}`)]);
  try {
    const answer = await call(path);
    const seqs = (answer.entries ?? [answer]).map((entry) => entry.seq);
    const shown = await Promise.all(seqs.slice(0, REQUEST_SHOWN_MAX).map((seq) => card("transaction", seq)));
    const rest = seqs.length > shown.length ? [noteCard(`The request goes on to transaction ${whole(seqs.at(-1))}.`)] : [];
    return [...caveat(""), ...shown, ...rest];
  } catch (error) {
    if (error.code === "not_found" && !session.broker) return caveat(", of which this is none");
    return [noteCard(error.message)];
  }
}

// The query that was last looked up, and when it first was.
let asked = {};

async function symbolCards(query) {
  const { exact, alike } = await assetsCalled(query, asked.at);
  const found = exact.length > 0 ? exact : alike;
  const shown = await Promise.all(found.slice(0, ASSETS_SHOWN_MAX).map((number) => card("asset", number)));
  return [
    ...(found.length > exact.length ? [noteCard(`No asset is called exactly “${query}”. What follows differs in case.`)] : []),
    ...shown,
    ...(found.length > shown.length ? [noteCard(`And ${whole(found.length - shown.length)} more assets.`)] : []),
  ];
}

async function cards(query) {
  if (asked.query !== query) asked = { query, at: performance.now() };
  if (query === "") return [];
  if (/^[\da-f]{8}(-[\da-f]{4}){3}-[\da-f]{12}$/i.test(query)) return sent(`v1/requests/${query.toLowerCase()}`);
  const [, word, digits, from] = /^([a-z]*)[\s#]*(\d[\d,]*)(?: from (\d+))?$/.exec(query.toLowerCase()) ?? [];
  const isMeant = (kind) => {
    if (kind === "accounts") return word === kind;
    return word ? kind.startsWith(word) || OTHER_WORDS[word] === kind : kind !== "asset";
  };
  const kinds = digits ? Object.keys(KINDS).filter(isMeant) : [];
  const [, stream, number] = /^(.+)\/(\d+)$/.exec(query) ?? [];
  // A symbol may look like either of those, as “T3” does, so every reading is shown.
  const isSpelledOut = kinds.length > 0 && /^\w+ /.test(query) && (word in KINDS || word in OTHER_WORDS);
  const unsearchable = (error) => [noteCard(`The symbols cannot be searched: ${error.message}`)];
  const readings = [
    isSpelledOut ? [] : symbolCards(query).catch(unsearchable),
    ...kinds.map((kind) => card(kind, digits.replaceAll(",", ""), from)),
    stream ? sent(`v1/streams/${encodeURIComponent(stream)}/${number}`) : [],
  ];
  const found = (await Promise.all(readings)).flat();
  if (found.length > 0) return found;
  const examples = "“tx 88”, “account 7”, “batch 3”, a symbol, a request's id, or a reference such as “desk-7/1041”";
  return [noteCard(`Nothing is called “${query}”. Try ${examples}.`)];
}

// The query is kept in the address, so that results can be linked to and the back button works.
export const currentQuery = () => new URLSearchParams(location.hash.slice(1)).get("find")?.trim() ?? "";

// The queries that are being looked up. A slow one is not asked again meanwhile.
const pending = new Set();

export async function showFound() {
  const query = currentQuery();
  if (pending.has(query)) return;
  pending.add(query);
  const found = await cards(query).finally(() => pending.delete(query));
  if (query === currentQuery()) update(byId("found"), found);
}
