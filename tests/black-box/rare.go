package main

// A broker that is hardly ever concerned, so that its feed and its pages of the log skip long stretches by the store's index.

import (
	"math/rand/v2"
	"sync"
	"time"
)

const rareBroker, rareAccount, rareFund = modestBroker + 1, 900, 200

func rareSetUp() []tx {
	fund := listing(rareFund)
	fund.Issuer = rareAccount
	return []tx{{Op: "open_accounts", First: rareAccount, Count: 1, Broker: rareBroker}, fund, {Op: "issue", Asset: rareFund, First: rareAccount, Count: 1, Amount: 1e12}}
}

// rarity concerns the rare broker in just one of the ways that let a broker see an entry, or only seems to.
func (d dealer) rarity() tx {
	client := d.client(d.broker())
	payment := tx{Op: "transfer", From: marketMaker, To: rareAccount, Asset: cash, Amount: 1}
	failing := tx{Op: "transfer", From: client, To: issuer, Asset: cash, Amount: 1e15}
	choices := []tx{
		payment,
		{Op: "subscribe", Account: issuer, Asset: rareFund, CashAmount: 1000}, // only a leg touches it
		{Op: "atomic", Txs: []tx{failing, payment}},                           // it is named, and nothing moves
		{Op: "set_frozen", Account: rareAccount},
		{Op: "issue", Asset: cash, First: rareAccount - 3, Count: 5, Amount: 1}, // it is named only by a range
		{Op: "transfer", By: rareBroker, From: client, To: issuer, Asset: cash, Amount: 1},
		{Op: "set_authority", Account: client, Broker: rareBroker, BandBps: 10000}, // none of its business
	}
	return choices[d.IntN(len(choices))]
}

func (r *run) startRarities(calls *sync.WaitGroup) {
	const pagesMax = 20
	calls.Go(func() {
		for !eventually(3*time.Second, r.stopping.Load) {
			r.submit(r.anyGateway(), r.newChunk(Chunk{Kind: "traffic", Count: 2, Rare: true}))
		}
	})
	calls.Go(func() {
		for !eventually(10*time.Second, r.stopping.Load) {
			last := r.acknowledged.Load()
			for from, pages := 1+rand.Uint64N(last), 0; 0 < from && from <= last && pages < pagesMax; pages++ {
				page := r.readPage(rareBroker, from, 10)
				keep(r, &r.record.Pages, page)
				from = page.Next
			}
		}
	})
}
