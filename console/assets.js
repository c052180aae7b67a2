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

async function refetch() {
  // Without symbols, assets are shown by number.
  if (Date.now() - fetched.at > REFETCH_MS) fetched = { at: Date.now(), done: fetchAll().catch(() => {}) };
  await fetched.done;
}

export async function learnSymbols(assets) {
  if (assets.some((asset) => asset !== undefined && !symbols.has(Number(asset)))) await refetch();
}

// The asset that has this symbol, whatever its case, or undefined.
export async function assetCalled(name) {
  const find = () => [...symbols].find(([, symbol]) => symbol.toLowerCase() === name.toLowerCase())?.[0];
  if (find() === undefined) await refetch();
  return find();
}

export const assetLink = (asset) => link(`asset ${asset}`, symbols.get(Number(asset)) ?? `asset ${asset}`);
