package main

import (
	"context"
	"fmt"

	"google.golang.org/protobuf/proto"

	"keelhaul.example/keelhaul"
	"keelhaul.example/keelhaul/pb"
)

func note(ctx context.Context, client *keelhaul.Client, reference string, count uint64, say func(...any)) {
	var txs []*pb.Transaction
	for place := range count {
		tx := keelhaul.Tx(&pb.Transfer{From: 7, To: 8, Asset: 1, Amount: 1})
		tx.Reference, tx.Memo = &reference, proto.String(fmt.Sprint(place))
		txs = append(txs, tx)
	}
	must(client.Submit(ctx, keelhaul.Request{Txs: txs}))
	var memos []any
	for entry, err := range client.WithReference(ctx, reference) {
		memos = append(memos, must(entry, err).Transaction.GetMemo())
	}
	say(memos...)
}
