// The search box. A bare number may be a transaction, an account or a batch, so it is looked up as all
// three. A UUID is a request's id, `desk-7/1041` a reference on a stream, and anything else may be an asset's symbol. All but a UUID may also be a transaction's `reference`.
//
// What is found is looked up again at every refresh, so a transaction can be watched becoming final.

import { accounts, balances, holders } from "./accounts.js";
import { call, session } from "./api.js";
import { assetsCalled } from "./assets.js";
import { instruction, instructions, orders, reservations } from "./open-items.js";
import { byId, html, note, paced, update, whole } from "./page.js";
import { asset, batch, transaction } from "./records.js";
import { account } from "./statement.js";
import { unsettled } from "./unsettled.js";

const REQUEST_SHOWN_MAX = 3;
const ASSETS_SHOWN_MAX = 6;
const REFERENCE_CHARACTERS_MAX = 35;

// These may be abbreviated.
const KINDS = { transaction, account, batch, asset };
const OTHER_WORDS = { tx: "transaction", seq: "transaction" };
// These are spelled out. Each has what follows its word, and its heading.
const LISTS = {
  accounts: [accounts, "", () => "accounts"],
  balances: [balances, " (?<of>\\d[\\d,]*)", (of) => `balances of account ${whole(of)}`],
  reservations: [reservations, " (?<of>\\d[\\d,]*)", (of) => `reservations of account ${whole(of)}`],
  orders: [orders, " (?<of>\\d[\\d,]*)", (of) => `orders of account ${whole(of)}`],
  holders: [holders, " (?<of>\\d[\\d,]*)", (of) => `holders of asset ${whole(of)}`],
  instructions: [instructions, "(?: (?<of>[a-z_]+))?", (of) => `open instructions${of ? `: ${of}` : ""}`],
  unsettled: [unsettled, "", () => "all that is unsettled"],
  instruction: [instruction, " (?<of>\\d+/\\d+/\\d+)", (of) => `instruction ${of}`],
};

async function listCard(kind, of, after) {
  const [list, , heading] = LISTS[kind];
  const excuse = (error) => [note(error.code === "malformed" && !after ? "That number is out of range." : error.message)];
  const parts = await list(of, after).catch(excuse);
  return html("section", { class: `card ${kind}` }, html("h2", {}, heading(of)), ...(parts.length ? parts : [note("None.")]));
}

async function listCards(query) {
  for (const [kind, [, form]] of Object.entries(LISTS)) {
    const found = new RegExp(`^${kind}${form}(?: after (?<after>\\S+))?$`, "i").exec(query)?.groups;
    if (found) return [await listCard(kind, found.of?.replaceAll(",", ""), found.after)];
  }
  return [];
}

async function card(kind, number, from, to) {
  const excuse = (error) => [
    note(error.code === "malformed" ? "That number is out of range." : error.message),
  ];
  const parts = await KINDS[kind](number, from, to).catch(excuse);
  return html("section", { class: `card ${kind}` }, html("h2", {}, `${kind} ${whole(number)}`), ...parts);
}

const noteCard = (text) => html("section", { class: "card remark" }, note(text));

// What the caller sent under an id or a reference.
async function sent(path, hasOtherMeaning = false) {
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
    if (["not_found", "malformed"].includes(error.code) && hasOtherMeaning) return [];
    if (error.code === "not_found" && !session.broker) return caveat(", of which this is none");
    return [noteCard(error.message)];
  }
}

// The transactions whose senders gave them this `reference`.
async function referenceCards(reference) {
  if ([...reference].length > REFERENCE_CHARACTERS_MAX || /^\.+$/.test(reference)) return [];
  const { entries, next } = await call(`v1/references/${encodeURIComponent(reference)}?limit=${REQUEST_SHOWN_MAX}`);
  const shown = await Promise.all(entries.map(({ seq }) => card("transaction", seq)));
  return [...shown, ...(next ? [noteCard("There may be more with this reference, which `keelhaul show reference` lists.")] : [])];
}

async function symbolCards(query, show = (number) => card("asset", number)) {
  const { found, differsInCase } = await assetsCalled(query);
  const shown = await Promise.all(found.slice(0, ASSETS_SHOWN_MAX).map((number) => show(number)));
  return [
    ...(differsInCase ? [noteCard(`No asset is called exactly “${query}”. What follows differs in case.`)] : []),
    ...shown,
    ...(found.length > shown.length ? [noteCard(`And ${whole(found.length - shown.length)} more assets.`)] : []),
  ];
}

async function cards(query) {
  if (query === "") return [];
  const [, reference] = /^reference (.+)$/i.exec(query) ?? [];
  if (reference) {
    const found = await referenceCards(reference).catch((error) => [noteCard(error.message)]);
    return found.length ? found : [noteCard(`No transaction that you may see has the reference “${reference}”.`)];
  }
  if (/^[\da-f]{8}(-[\da-f]{4}){3}-[\da-f]{12}$/i.test(query)) return sent(`v1/requests/${query.toLowerCase()}`);
  const [, word, digits, from, to] = /^([a-z]*)[\s#]*(\d[\d,]*)(?: from (\d+)| to (\d+))?$/.exec(query.toLowerCase()) ?? [];
  const isMeant = (kind) => (word ? kind.startsWith(word) || OTHER_WORDS[word] === kind : kind !== "asset");
  const kinds = digits ? Object.keys(KINDS).filter(isMeant) : [];
  const lists = await listCards(query);
  const [, stream, number] = (lists.length === 0 && /^(.+)\/(\d+)$/.exec(query)) || [];
  // A symbol may look like either of those, as “T3” does, so every reading is shown.
  const isSpelledOut = /^\w+ /.test(query) && (lists.length > 0 || (kinds.length > 0 && (word in KINDS || word in OTHER_WORDS)));
  const unsearchable = (error) => [noteCard(`The symbols cannot be searched: ${error.message}`)];
  const [, about, symbol] = (!isSpelledOut && /^(asset|holders) (.+)$/i.exec(query)) || [];
  const showAbout = (asset) => (about.toLowerCase() === "asset" ? card("asset", asset) : listCard("holders", asset));
  const isInstruction = /^\d+\/\d+\/\d+$/.test(query);
  // A reference may look like anything, so it is tried beside every other reading, and what it finds comes first.
  let trouble = [];
  const referenced = isSpelledOut ? [] : await referenceCards(query).catch((error) => {
    trouble = [noteCard(`The references cannot be searched: ${error.message}`)];
    return [];
  });
  const readings = [
    referenced,
    lists,
    isInstruction ? listCard("instruction", query) : [],
    symbol ? symbolCards(symbol, showAbout).catch(unsearchable) : [],
    isSpelledOut ? [] : symbolCards(query).catch(unsearchable),
    ...kinds.map((kind) => card(kind, digits.replaceAll(",", ""), from, to)),
    stream ? sent(`v1/streams/${encodeURIComponent(stream)}/${number}`, isInstruction || referenced.length > 0) : [],
  ];
  const found = [...(await Promise.all(readings)).flat(), ...trouble];
  if (found.length > 0) return found;
  const examples = "“tx 88”, “account 7”, “accounts”, “instructions”, “batch 3”, a symbol, a request's id, a reference, or a stream's number such as “desk-7/1041”";
  return [noteCard(`Nothing is called “${query}”. Try ${examples}.`)];
}

// The query is kept in the address, so that results can be linked to and the back button works.
export const currentQuery = () => new URLSearchParams(location.hash.slice(1)).get("find")?.trim() ?? "";

let lookup = {};

export function showFound() {
  const query = currentQuery();
  const show = async () => {
    const found = await cards(query);
    if (query !== currentQuery()) return;
    update(byId("found"), found);
    byId("found").inert = false;
  };
  if (lookup.query !== query) {
    lookup = { query, refresh: paced(show) };
    // A click on the last result would page through the wrong thing.
    byId("found").inert = true;
  }
  lookup.refresh();
}
