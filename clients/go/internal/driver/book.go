package main

import (
	"context"
	"iter"

	"keelhaul.example/keelhaul"
	"keelhaul.example/keelhaul/pb"
)

func readBook(ctx context.Context, client *keelhaul.Client, at uint64, symbol string, say func(...any)) error {
	named, err := client.ListAssets(ctx, &pb.AssetsRequest{Symbol: &symbol})
	if err != nil {
		return err
	}
	accounts, sums := 0, [2]uint64{}
	for page, err := range client.Accounts(ctx, &pb.AccountsRequest{At: &at}) {
		if err != nil {
			return err
		}
		accounts += len(page.Accounts)
	}
	for i, pages := range []iter.Seq2[*pb.PositionsReply, error]{
		client.Positions(ctx, &pb.PositionsRequest{At: &at}),
		client.Holders(ctx, &pb.HoldersRequest{At: &at, Asset: named.Assets[0].Asset}),
	} {
		for page, err := range pages {
			if err != nil {
				return err
			}
			for _, position := range page.Positions {
				sums[i] += position.Amount
			}
		}
	}
	say(accounts, sums[0], sums[1])
	return nil
}
