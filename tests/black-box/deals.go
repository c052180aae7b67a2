package main

// Six brokers who instruct, and the clerks who settle for them. The check sends nothing in the clerks' name, so it takes their transactions from the log.

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"keelhaul/independent-check/model"
)

const parties, clerksStream = 6, "keelhaul-clerks"

// A party is a broker, the first of its accounts, and an asset that they hold.
type party struct{ broker, first, asset uint32 }

func (r *run) party(i int) party {
	if r.record.Honest {
		return party{uint32(firstOwnBroker + i), uint32(firstOwnAccount + i*perOwnBroker), firstOwnBond + rand.Uint32N(ownBonds)}
	}
	broker := uint32(2 + i)
	return party{broker, r.record.hotAccount(broker), holdingsOf(broker)[rand.IntN(4)]}
}

// deal is one instruction. It is often back-dated over a coupon, and its sides often differ about the cash.
func (c *courier) deal() {
	v, one := c.catalog.Load(), rand.IntN(parties)
	seller, buyer := c.party(one), c.party((one+1+rand.IntN(parties-1))%parties)
	name := fmt.Sprintf(`"seller":%d,"buyer":%d,"ref":%d`, seller.first+rand.Uint32N(newBondHolders), buyer.first+rand.Uint32N(newBondHolders), rand.Int64N(1<<rand.IntN(63)))
	assets := []uint32{seller.asset, seller.asset, seller.asset}
	for _, a := range v.assets {
		if a.Asset >= firstNewBond && a.Due != "" {
			assets = append(assets, a.Asset)
		}
	}
	asset, quantity := anyOf(assets...), anyOf(1+rand.IntN(30_000), 1+rand.IntN(30_000), 1+rand.IntN(1_500_000))
	date, price, isHeld := model.DateText(v.today+3-anyOf(rand.Int64N(4), rand.Int64N(70))), anyOf(0, 99, 100, 101), rand.IntN(8) == 0
	send := func(by party, op, format string, values ...any) {
		var s script
		s.add(by.broker, op, format, values...)
		c.perform(by.broker, s)
	}
	sides := anyOf([]party{seller, buyer}, []party{buyer, seller})
	for i, side := range sides {
		send(side, "instruct", `%s,"asset":%d,"quantity":%d,"cash_amount":%d,"settle_date":%q,"partial":%t,"held":%t`,
			name, asset, quantity, quantity*price/100+anyOf(0, 0, 0, 0, 0, 0, 1, 25, 26), date, rand.IntN(5) > 0, isHeld && i == 0)
	}
	if isHeld {
		sleepBetween(0, 1000)
		send(sides[0], "set_hold", `%s,"held":false`, name)
	}
	switch rand.IntN(8) {
	case 0:
		send(seller, "settle", `"items":[{%s%s}]`, name, anyOf("", fmt.Sprint(`,"quantity":`, 1+quantity/3)))
	case 1:
		for _, side := range sides {
			send(side, "cancel", "%s", name)
		}
	}
}

func (r *run) noteIfClerical(shown *shownEntry, entry *Entry) {
	if shown.Stream == clerksStream {
		r.clerical.Store(entry.sighting(), Chunk{Kind: "clerical", Stream: clerksStream, First: shown.Number, Count: 1, Text: string(shown.Tx)})
	}
}

// adoptClerical makes a chunk of each of the clerks' transactions that the last log has.
func (r *run) adoptClerical() {
	r.clerical.Range(func(key, value any) bool {
		if seen, chunk := key.(Sighting), value.(Chunk); int(seen.Seq) <= len(r.record.Log) && r.record.Log[seen.Seq-1].sighting() == seen {
			r.newChunk(chunk)
		}
		return true
	})
}

// countLaterLevels shows what a run has met of levels 2 to 4.
func (b *books) countLaterLevels(s step, status string) {
	if s.chunk.Kind == "clerical" {
		b.hold("clerks: they only settle, pay and fill, as the venue", s.tx.By == 0 && slices.Contains([]string{"settle", "pay_holders", "fill_orders"}, s.tx.Op), "%s", s.chunk.Text)
		b.counts["later levels: the clerks' "+s.tx.Op+", "+status]++
	} else if s.tx.IsOfALaterLevel() {
		b.counts["later levels: "+s.tx.Op+", "+status]++
	} else {
		return
	}
	for _, leg := range s.state.Legs() {
		b.counts["later levels: legs of kind "+leg.Kind]++
	}
}
