// The assets' symbols. A symbol never changes, so the list is fetched again only when an unknown asset turns up.

import { call } from "./api.js";
import { link } from "./page.js";

// A failed transaction may name an asset that does not exist, and that must not cause a fetch every second.
const REFETCH_MS = 10_000;

const symbols = new Map();
let fetched = { at: -Infinity, done: null };

async function fetchAll() {
  for (let from = 0; from !== undefined; ) {
    const page = await call(`v1/assets?from=${from}`);
    page.assets.forEach(({ asset, symbol }) => symbols.set(asset, symbol));
    from = page.next;
  }
}

function refetch(notBefore = -Infinity) {
  const now = performance.now();
  if (fetched.at < Math.max(now - REFETCH_MS, notBefore)) fetched = { at: now, done: fetchAll() };
  return fetched.done;
}

export async function learnSymbols(assets) {
  // Without symbols, assets are shown by number.
  if (assets.some((asset) => asset !== undefined && !symbols.has(Number(asset)))) await refetch().catch(() => {});
}

// The assets that have this symbol, and those that have it in any case, in a list that is newer than the question.
export async function assetsCalled(name, askedAt) {
  await refetch(askedAt);
  const alike = [...symbols.keys()].filter((asset) => symbols.get(asset).toLowerCase() === name.toLowerCase());
  return { exact: alike.filter((asset) => symbols.get(asset) === name), alike };
}

export const assetLink = (asset) => link(`asset ${asset}`, symbols.get(Number(asset)) ?? `asset ${asset}`);
