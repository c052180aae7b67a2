package main

// A broker that does its worst while the nodes fail, and one that asks for little and must not be blamed for it.

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"
)

const hostileBroker, modestBroker = brokers + 1, brokers + 2

const groupMax = 16

func (d dealer) costlyGroup(broker uint32) tx {
	trade := tx{Op: "trade", Buyer: marketMaker, Seller: d.client(broker), Asset: holdingsOf(broker)[0], Quantity: 10, Price: 1e6}
	return tx{Op: "atomic", Txs: slices.Repeat([]tx{trade}, groupMax)}
}

// hostility is one of three transactions that cost their sender nothing.
func (d dealer) hostility(chunk int) tx {
	if chunk%3 == 0 { // dust, which adds to the state
		return tx{Op: "transfer", From: d.client(hostileBroker), To: d.client(d.broker()), Asset: firstBond + 20 + hostileBroker%20, Amount: 1}
	}
	group := d.costlyGroup(hostileBroker)
	if last := &group.Txs[groupMax-1]; chunk%3 == 1 {
		last.Quantity = 1e12 // fails for lack of funds, after every rule has run
	} else {
		last.Seller = d.client(d.broker())
	}
	return group
}

func (d dealer) modesty() tx {
	return tx{Op: "transfer", From: d.client(modestBroker), To: d.client(d.broker()), Asset: cash, Amount: 1}
}

func (r *run) startHostility(calls *sync.WaitGroup, rate float64) {
	const waveGap, wavesInARow = 250 * time.Millisecond, 12
	calls.Go(func() {
		r.repeat(writeGap, func() { calls.Go(func() { r.submitSplit(calls, modestBroker, 2) }) })
	})
	calls.Go(func() {
		for !eventually(6*time.Second, r.stopping.Load) {
			for i := 0; i < wavesInARow && !r.stopping.Load(); i++ {
				calls.Go(func() { r.submitSplit(calls, hostileBroker, 2+int(rate/100)) })
				time.Sleep(waveGap)
			}
		}
	})
	calls.Go(func() {
		r.repeat(waveGap, func() { calls.Go(func() { r.submit(r.anyGateway(), r.newChunk(Chunk{Kind: "urgent", Count: 1})) }) })
	})
	calls.Go(func() { // an operator who cannot wait for the upgrade
		r.repeat(writeGap, func() { calls.Go(func() { r.submit(r.anyGateway(), r.newChunk(Chunk{Kind: "too-early", Count: 2})) }) })
	})
	calls.Go(func() { r.repeat(time.Second, r.abuseKeys) })
	calls.Go(func() { r.repeat(time.Second, r.neverReadFeeds) })
}

// neverReadFeeds asks for the whole past several times over, and reads none of it.
func (r *run) neverReadFeeds() {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	for i := range 8 {
		go r.openFeed(ctx, i%len(r.Gateways), hostileBroker, 0)
	}
	eventually(15*time.Second, r.stopping.Load)
}

// abuseKeys submits with a key that may only read, and with one from the instant that its revocation is confirmed.
func (r *run) abuseKeys() {
	submitEverywhere := func(kind, key string) {
		var group sync.WaitGroup
		for gateway := range r.Gateways {
			group.Go(func() { r.submitJSON(gateway, key, r.newChunk(Chunk{Kind: kind, Broker: hostileBroker, Count: 2})) })
		}
		group.Wait()
	}
	for _, readOnly := range []bool{true, false} {
		var made struct{ ID, Key string }
		if r.ask(r.anyGateway(), 0, "/v1/keys", fmt.Appendf(nil, `{"broker":%d,"read_only":%t}`, hostileBroker, readOnly), &made).Code != "ok" {
			return
		}
		// A gateway that is cut off has not heard of the revocation, and refuses a read-only key for being that.
		afterwards := "unauthenticated"
		if readOnly {
			afterwards = "revoked"
			submitEverywhere("read-only", made.Key)
		}
		if r.request("DELETE", r.Gateways[r.anyGateway()]+"/v1/keys/"+made.ID, r.Keys[0], nil, nil).Code == "ok" {
			submitEverywhere(afterwards, made.Key)
		}
	}
}
