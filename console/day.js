// The business day: whether it is closed, and which payments to holders it has not finished.

import { page, session } from "./api.js";
import { grid, html, link, note, paced, whole } from "./page.js";

const CLOSED_REST_TIMES = 10;
const UNPAID_SHOWN_MAX = 100;

// The last transaction and the date of which it is known.
let knownAt;

// Only a statement of the day says so to every key. The venue's fee account is always there.
export const learnWhetherClosed = paced(async () => {
  const { date, status, broker } = session;
  const at = `${status.reached} ${date}`;
  if (date === undefined || at === knownAt) return;
  try {
    const account = broker === 0 ? 0 : (await page("v1/accounts", { limit: 1 })).accounts[0]?.account;
    session.isDayClosed = account !== undefined && !(await page(`v1/accounts/${account}/statement`, { date, limit: 1 })).provisional;
    knownAt = at;
  } catch {
    // The header has whatever outage is behind this.
  }
}, CLOSED_REST_TIMES);

// The same as `keelhaul close-day` lists. It reads every asset.
export async function unpaid() {
  const rows = [];
  let answer = {};
  do {
    answer = await page("v1/assets", { from: answer.next ?? undefined });
    for (const { asset, symbol, due, paying, cycle } of answer.assets) {
      const states = [[due <= answer.date, `not declared, and due on ${due}`], [paying, "being paid"], [cycle === "struck", "orders being filled"]];
      for (const [holds, state] of states) if (holds) rows.push([asset, symbol, state]);
    }
  } while (answer.next !== undefined && answer.next !== null);
  return rows;
}

export function unpaidGrid(rows) {
  if (rows.length === 0) return [note("No payment to holders is unfinished.")];
  const shown = rows.slice(0, UNPAID_SHOWN_MAX).map(([asset, symbol, state]) => [link(`asset ${asset}`, symbol), state]);
  const rest = rows.length > shown.length ? [note(`And ${whole(rows.length - shown.length)} more, which \`keelhaul close-day\` lists.`)] : [];
  return [html("h3", {}, "payments to holders"), html("div", { class: "unpaid" }, grid(["asset", "state"], shown, 0)), ...rest];
}
