// The business day: whether it is closed, and which payments to holders it has not finished.

import { call, page, session } from "./api.js";
import { grid, html, link, note, paced, whole } from "./page.js";

const CLOSED_REST_TIMES = 10;
const UNPAID_SHOWN_MAX = 100;

// No read says so, but a closed day is the first thing that a transfer is checked for.
export const learnWhetherClosed = paced(async () => {
  const txs = [{ op: "transfer", by: session.broker, from: 0, to: 1, asset: 0, amount: 1 }];
  const answer = await call("v1/transactions", { dry_run: true, txs }).catch(() => null);
  if (answer) session.isDayClosed = answer.results[0].status === "day_closed";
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
