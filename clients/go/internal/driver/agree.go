package main

import (
	"context"

	"google.golang.org/protobuf/proto"

	"keelhaul.example/keelhaul"
	"keelhaul.example/keelhaul/pb"
)

func agree(ctx context.Context, client *keelhaul.Client, account uint32, count uint64, say func(...any)) {
	txs := []*pb.Transaction{keelhaul.Tx(&pb.Order{Account: account, Asset: 1, Units: proto.Uint64(7)})}
	for ref := range count {
		txs = append(txs,
			keelhaul.Tx(&pb.Instruct{Seller: account, Buyer: 0, Ref: ref, Asset: 1, Quantity: 2, SettleDate: "2027-07-02"}),
			keelhaul.Tx(&pb.Reserve{Account: account, Ref: ref, To: 0, Asset: 1, Amount: 3}))
	}
	must(client.Submit(ctx, keelhaul.Request{Txs: txs}))
	var instructed, pledged, ordered uint64
	for instruction, err := range client.Instructions(ctx, "unmatched") {
		if must(instruction, err).Seller == account {
			instructed += instruction.Quantity
		}
	}
	for reservation, err := range client.Reservations(ctx, account) {
		pledged += must(reservation, err).Amount
	}
	for order, err := range client.Orders(ctx, account) {
		ordered += must(order, err).Units
	}
	first := must(client.GetInstruction(ctx, &pb.InstructionRequest{Seller: account}))
	reserved := must(client.Balances(ctx, account)).Accounts[0].GetReserved().GetAmounts()[1]
	say(instructed, pledged, ordered, reserved, first.GetWaitingFor())
}
