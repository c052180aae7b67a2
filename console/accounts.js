// A broker's accounts. The API has no list of them, but they are opened in runs, so they are paged through by number.

import { call } from "./api.js";
import { assetLink, learnSymbols } from "./assets.js";
import { accountLink, grid, html, link, note, whole } from "./page.js";

const PAGE_ACCOUNTS = 20;

// An account is seldom opened or moved, so each is asked about only this often.
const VERDICT_MS = 15_000;

const verdicts = new Map();
setInterval(() => verdicts.clear(), VERDICT_MS);

export async function isOwn(account) {
  const unlessForeign = (error) => (["forbidden", "not_found", "malformed"].includes(error.code) ? false : Promise.reject(error));
  if (!verdicts.has(account)) verdicts.set(account, await call(`v1/accounts/${account}`).then(() => true, unlessForeign));
  return verdicts.get(account);
}

// Each account's first asset, which is usually its cash. Its own page has the rest.
export async function accountsGrid(numbers) {
  const { accounts } = await call("v1/query", { accounts: numbers });
  const held = accounts.map(({ account, balances }) => [account, Object.entries(balances)]);
  await learnSymbols(held.map(([, balances]) => balances[0]?.[0]));
  const row = ([account, balances]) => {
    const [asset, amount] = balances[0] ?? [undefined, 0];
    return [accountLink(account), whole(balances.length), asset === undefined ? "" : assetLink(asset), whole(amount)];
  };
  return grid(["account", "holdings", "asset", "balance"], held.map(row));
}

export async function accounts(number) {
  const [first, own] = [Number(number), []];
  for (let account = first; account < first + PAGE_ACCOUNTS; account++) if (await isOwn(account)) own.push(account);
  const ways = [
    ...((await isOwn(first - 1)) ? [link(`accounts ${Math.max(first - PAGE_ACCOUNTS, 0)}`, "← previous"), " · "] : []),
    ...((await isOwn(first + PAGE_ACCOUNTS)) ? [link(`accounts ${first + PAGE_ACCOUNTS}`, "next →")] : []),
  ];
  return [own.length ? await accountsGrid(own) : note("You carry none of the next twenty."), html("p", { class: "quiet" }, ...ways)];
}
