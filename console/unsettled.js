// What is unsettled, and why: totals by reason and currency, and the first instructions, with the overdue ones on top.

import { page, session } from "./api.js";
import { assetLink, figure, learnSymbols, unitsOf } from "./assets.js";
import { unpaid, unpaidGrid } from "./day.js";
import { filters, instructionGrid, wait } from "./open-items.js";
import { byId, grid, html, link, note, paced, searchAddress, update, whole, write } from "./page.js";

const PANEL_ROWS = 8;
// A resolver tries every instruction that it counts, so an open page asks for few, and rests for most of the time.
const PANEL_PAGES = 3;
const REST_TIMES = 10;

// Adds up so many pages. Each sum is of one reason and one currency, and of overdue instructions or of the others.
async function count(pagesMax) {
  const sums = new Map();
  let [answer, pages] = [{}, 0];
  do {
    answer = await page("v1/instructions/summary", { after: answer.next });
    for (const { waiting_for, cash, count, cash_amount, overdue_count = 0, overdue_cash_amount = 0 } of answer.totals) {
      const [all, overdue] = [[count, cash_amount], [overdue_count, overdue_cash_amount]].map((pair) => pair.map(BigInt));
      for (const [isOverdue, [count, amount]] of [[true, overdue], [false, [all[0] - overdue[0], all[1] - overdue[1]]]]) {
        const key = [isOverdue, waiting_for, cash].join();
        const sum = sums.get(key) ?? { isOverdue, waiting_for, cash, count: 0n, amount: 0n };
        if (count > 0n) sums.set(key, { ...sum, count: sum.count + count, amount: sum.amount + amount });
      }
    }
  } while (answer.next !== undefined && ++pages < pagesMax);
  const ordered = [...sums.values()].sort((a, b) => b.isOverdue - a.isOverdue || Number(b.count - a.count));
  await learnSymbols(ordered.map(({ cash }) => cash));
  return { sums: ordered, date: answer.date, isWhole: answer.next === undefined };
}

function totals({ sums, isWhole }) {
  const row = (sum) => [
    sum.isOverdue ? html("a", { href: searchAddress("instructions overdue"), class: "bad" }, "overdue") : "on time",
    wait(sum),
    link(`instructions ${sum.waiting_for}`, whole(sum.count)),
    html("span", {}, `${figure(sum.cash, sum.amount)} ${unitsOf(sum.cash)}`, assetLink(sum.cash)),
  ];
  const counted = whole(sums.reduce((total, { count }) => total + count, 0n));
  const rest = html("p", { class: "key amber" }, `Only the first ${counted} are counted. `, link("unsettled", "Count all"));
  return [
    ...(sums.length ? [html("div", { class: "totals" }, grid(["", "waiting for", "count", "cash"], sums.map(row), 2))] : []),
    ...(isWhole ? (sums.length ? [] : [note("No instruction is open.")]) : [rest]),
  ];
}

// The last count of them all, which takes too long to repeat by itself.
let full;
addEventListener("hashchange", () => (full = undefined));

export async function unsettled() {
  full ??= Promise.all([count(Infinity), unpaid()]).then(([counted, payments]) => ({ ...counted, payments, time: new Date().toISOString().slice(11, 19) }));
  const counted = await full.catch((error) => ((full = undefined), Promise.reject(error)));
  return [...totals(counted), ...unpaidGrid(counted.payments), note(`Counted at ${counted.time} UTC, on the business date ${counted.date}. Reload to count again.`)];
}

// Where the search for overdue instructions stands. They may lie far beyond those that are counted, so each refresh goes on by a page.
let searchedTo;

async function firstOverdue({ sums, isWhole }) {
  if (sums.some(({ isOverdue }) => isOverdue)) searchedTo = undefined;
  else if (isWhole) return [];
  const { instructions, next } = await page("v1/instructions", { state: "overdue", after: searchedTo, limit: PANEL_ROWS });
  if (instructions.length === 0) searchedTo = next;
  return instructions;
}

async function firstInstructions({ sums, isWhole }) {
  const list = async () => (await page("v1/instructions", { limit: PANEL_ROWS })).instructions;
  const overdue = await firstOverdue({ sums, isWhole });
  const others = sums.some(({ isOverdue }) => !isOverdue) && overdue.length < PANEL_ROWS ? await list() : [];
  const shown = [...overdue, ...others.filter(({ settle_date }) => settle_date >= session.date)].slice(0, PANEL_ROWS);
  return shown.length ? [await instructionGrid(shown), filters()] : [];
}

export const showUnsettled = paced(async () => {
  try {
    const counted = await count(PANEL_PAGES);
    session.date = counted.date;
    const list = await firstInstructions(counted);
    write("business-date", `on the business date ${counted.date}`);
    update(byId("summary"), [...totals(counted), html("p", { class: "quiet" }, link("unsettled", "with the payments to holders →"))]);
    update(byId("instructions"), list);
  } catch (error) {
    update(byId("summary"), [note(`Cannot be shown: ${error.message}`)]);
    update(byId("instructions"), []);
  }
}, REST_TIMES);
