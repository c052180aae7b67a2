// Makes a transfer with a generated client, and reads it back.

import { deepStrictEqual, strictEqual } from "node:assert";
import { Configuration, DefaultApi, Transaction } from "./index";

async function main([basePath, accessToken, id]: string[]) {
  const api = new DefaultApi(new Configuration({ basePath, accessToken }));
  const transfer: Transaction = { op: "transfer", from: 10, to: 11, asset: 1, amount: "5" };
  const submitRequest = { id, txs: [transfer], legs: true };
  const [result] = (await api.submit({ submitRequest })).results;
  strictEqual(result.status, "ok");
  deepStrictEqual(result.legs, [{ kind: "delivery", from: 10, to: 11, asset: 1, amount: "5" }]);

  const [entry] = (await api.requestEntries({ id })).entries;
  deepStrictEqual([entry.seq, JSON.parse(JSON.stringify(entry.tx))], [result.seq, { ...transfer, by: 0 }]);
  deepStrictEqual((await api.feed({ from: Number(entry.seq) })).entries[0], entry);
  const held = await api.query({ queryRequest: { accounts: [11], minSeq: result.seq } });
  const statement = await api.statement({ account: 11, to: Number(held.seq) });
  deepStrictEqual(statement.closing, held.accounts[0].balances);
}

main(process.argv.slice(2));
