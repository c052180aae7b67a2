// Lists that come in pages: the key's accounts, an account's balances, and an asset's holders.

import { call, page } from "./api.js";
import { assetLink, figure, learnSymbols } from "./assets.js";
import { accountLink, grid, note, pager, whole } from "./page.js";

const PAGE_ROWS = 20;
const HOLDINGS_COUNTED_MAX = 99;

// An account is seldom opened or moved, so each is asked about only this often.
const VERDICT_MS = 15_000;

const verdicts = new Map();
setInterval(() => verdicts.clear(), VERDICT_MS);

export async function isOwn(account, { afresh = false } = {}) {
  const unlessForeign = (error) => (["forbidden", "not_found", "malformed"].includes(error.code) ? false : Promise.reject(error));
  const ask = () => call("v1/query", { accounts: [account], limit: 1 }).then(() => true, unlessForeign);
  if (afresh || !verdicts.has(account)) verdicts.set(account, await ask());
  return verdicts.get(account);
}

// Each account's first asset, which is usually its cash. Its own page has the rest.
export async function accountsGrid(numbers) {
  const { accounts } = await call("v1/query", { accounts: numbers, limit: HOLDINGS_COUNTED_MAX });
  const held = accounts.map(({ account, balances, next }) => [account, Object.entries(balances), next]);
  await learnSymbols(held.map(([, balances]) => balances[0]?.[0]));
  const row = ([account, balances, next]) => {
    const [asset, amount] = balances[0] ?? [undefined, 0];
    const count = whole(balances.length) + (next === undefined ? "" : "+");
    return [accountLink(account), count, asset === undefined ? "" : assetLink(asset), figure(asset, amount)];
  };
  return grid(["account", "holdings", "asset", "balance"], held.map(row));
}

export async function accounts(_, after) {
  const { accounts, next } = await page("v1/accounts", { after, limit: PAGE_ROWS });
  const rows = accounts.length ? await accountsGrid(accounts.map(({ account }) => account)) : note("None.");
  return [rows, ...pager("accounts", after, next)];
}

export async function balances(account, after, limit = PAGE_ROWS) {
  const part = { accounts: [Number(account)], limit, ...(after && { after_asset: Number(after) }) };
  const { seq, accounts } = await call("v1/query", part);
  const [{ balances, reserved = {}, next }] = accounts;
  // To the venue, a query shows an account that does not exist as an empty one.
  if (!after && Object.keys(balances).length === 0) await call(`v1/accounts/${account}`);
  await learnSymbols(Object.keys(balances));
  const hasReserved = Object.keys(reserved).length > 0;
  const split = (asset, amount, part = 0) => (hasReserved ? [part ? figure(asset, part) : "", figure(asset, BigInt(amount) - BigInt(part))] : []);
  const rows = Object.entries(balances).map(([asset, amount]) => [assetLink(asset), ...split(asset, amount, reserved[asset]), figure(asset, amount)]);
  const headings = ["asset", ...(hasReserved ? ["reserved", "available"] : []), "balance"];
  return [
    rows.length ? grid(headings, rows, headings.length - 1) : note("No balances."),
    ...pager(`balances ${account}`, after, next),
    note(`As of transaction ${whole(seq)}.`),
  ];
}

export async function holders(asset, after) {
  const { at, positions, next } = await page(`v1/assets/${asset}/holders`, { after, limit: PAGE_ROWS });
  await learnSymbols([asset]);
  const rows = positions.map(({ account, amount }) => [accountLink(account), figure(asset, amount)]);
  return [
    rows.length ? grid(["account", "balance"], rows) : note("None that you may see on this page."),
    ...pager(`holders ${asset}`, after, next),
    note(`As of transaction ${whole(at)}.`),
  ];
}
