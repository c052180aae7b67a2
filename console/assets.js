// The assets' symbols. A venue may have a million, so each is fetched when it is first shown. A symbol never changes.

import { call } from "./api.js";
import { link } from "./page.js";

// A failed transaction may name an asset that does not exist, and that must not cause a fetch every second.
const REFETCH_MS = 10_000;

const symbols = new Map();
const missing = new Set();
setInterval(() => missing.clear(), REFETCH_MS);

export async function learnSymbols(assets) {
  for (const asset of assets.filter((asset) => asset !== undefined).map(Number)) {
    if (symbols.has(asset) || missing.has(asset)) continue;
    try {
      symbols.set(asset, (await call(`v1/assets/${asset}`)).symbol);
    } catch (error) {
      // Without its symbol, an asset is shown by number.
      if (error.code !== "not_found") return;
      missing.add(asset);
    }
  }
}

async function withSymbol(symbol) {
  const { assets } = await call(`v1/assets?symbol=${encodeURIComponent(symbol)}`);
  return assets.map(({ asset }) => asset);
}

// The assets that have this symbol, or else those that have it all in capitals or all in small letters.
export async function assetsCalled(name) {
  if (!/^[ -~]{1,32}$/.test(name)) return { found: [] };
  for (const spelling of new Set([name, name.toUpperCase(), name.toLowerCase()])) {
    const found = await withSymbol(spelling);
    if (found.length > 0) return { found, differsInCase: spelling !== name };
  }
  return { found: [] };
}

export const assetLink = (asset) => link(`asset ${asset}`, symbols.get(Number(asset)) ?? `asset ${asset}`);
