// Makes a transfer with a generated client, and reads it back.

import { deepStrictEqual, strictEqual } from "node:assert";
import { Configuration, DefaultApi, Transaction } from "./index";

async function main([basePath, accessToken]: string[]) {
  const api = new DefaultApi(new Configuration({ basePath, accessToken }));
  const transfer: Transaction = { op: "transfer", from: 10, to: 11, asset: 1, amount: "5" };
  const submitRequest = { stream: "typescript", first: 1, txs: [transfer], legs: true };
  const [result] = (await api.submit({ submitRequest })).results;
  strictEqual(result.status, "ok");
  deepStrictEqual(result.legs, [{ kind: "delivery", from: 10, to: 11, asset: 1, amount: "5" }]);

  const entry = await api.streamEntry({ name: "typescript", number: 1 });
  deepStrictEqual([entry.seq, entry.tx], [result.seq, { ...transfer, by: 0 }]);
  const held = await api.query({ queryRequest: { accounts: [11], minSeq: result.seq } });
  const statement = await api.statement({ account: 11, to: Number(held.seq) });
  deepStrictEqual(statement.closing, held.accounts[0].balances);
}

main(process.argv.slice(2));
