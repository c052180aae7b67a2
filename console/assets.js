// The assets' symbols and decimals, and amounts in their terms. A venue may have a million, so each is fetched when it is first shown.

import { call, session } from "./api.js";
import { decimal, link, whole } from "./page.js";

// A failed transaction may name an asset that does not exist, and that must not cause a fetch every second.
const REFETCH_MS = 10_000;

const records = new Map();
const asked = new Set();
setInterval(() => asked.clear(), REFETCH_MS);

const recordOf = (asset) => records.get(Number(asset));

// A symbol never changes. Decimals may be set later, from feature level 4 on, and then never change.
const isSettled = (record) => record !== undefined && (record.decimals !== undefined || !(session.status?.feature_level >= 4));

export async function learnSymbols(assets) {
  const wanted = assets.filter((asset) => asset !== undefined).map(Number);
  for (const asset of wanted) {
    if (!isSettled(recordOf(asset)) && !asked.has(asset)) {
      try {
        records.set(asset, await call(`v1/assets/${asset}`));
      } catch (error) {
        // Without its symbol, an asset is shown by number.
        if (error.code !== "not_found") return;
      }
      asked.add(asset);
    }
    if (recordOf(asset)?.cash !== undefined) wanted.push(recordOf(asset).cash);
  }
}

export const cashOf = (asset) => recordOf(asset)?.cash ?? asset;

// In whole units, for a row that names the asset. Without decimals it is in the smallest.
export const figure = (asset, amount) => decimal(amount, recordOf(asset)?.decimals ?? 0);

// The same with the symbol, which stands only after whole units.
export function inWords(asset, amount) {
  const { decimals, symbol } = recordOf(asset) ?? {};
  return decimals === undefined ? whole(amount) : `${decimal(amount, decimals)} ${symbol}`;
}

// For a figure that stands beside its asset's name, and so would pass for whole units.
export const unitsOf = (asset) => (recordOf(asset)?.decimals === undefined ? "smallest units of " : "");

// A price is cash units for 1,000,000 units. People quote a bond's in per cent, and a fund's for one whole unit.
export function priceInWords(asset, price) {
  const [record, cash] = [recordOf(asset), recordOf(cashOf(asset))];
  if (record?.kind === "bond") return `${decimal(price, 4, 0)}%`;
  if (record?.decimals === undefined || cash?.decimals === undefined) return whole(price);
  return `${decimal(price, 6 + cash.decimals - record.decimals, cash.decimals)} ${cash.symbol}`;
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

export const assetLink = (asset) => link(`asset ${asset}`, recordOf(asset)?.symbol ?? `asset ${asset}`);
