package main

// The traffic. A chunk's transactions follow from its id, its broker and the seed, so the record need not hold them.
// Each chunk opens with a marker that no other has, by which it is recognised in the log.

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"keelhaul/independent-check/model"
)

type tx = model.Tx

const (
	brokers                = 40
	marketMaker, issuer    = 1, 2
	firstClient            = 1000
	cash                   = 1
	firstBond, firstFund   = 10, 50
	assetsEnd              = 56
	markerAsset            = 999 // never listed
	stressRule, churnRule  = 1, 2
	churnRounds            = 16000 // about 200,000 instructions, as the stress rule at 250
	stormBond, maturesSoon = 28, 30
	chunksPerDay           = 3000
	farAccounts            = 1<<32 - 4000 // opened while the load runs
)

var firstDay = model.Day(2027, time.January, 4)

// A World fixes the traffic.
type World struct {
	Seed        uint64
	PerBroker   uint32 // accounts; a multiple of 500
	HasCalendar bool   // it leaves level 1, and only the calendar moves the date
	HasNotes    bool   // requests with ids carry references and memos
}

// Each broker's first account is hot, and nearly empty.
func (w World) hotAccount(broker uint32) uint32 { return firstClient + (broker-1)*w.PerBroker }

func holdingsOf(broker uint32) [4]uint32 {
	return [4]uint32{firstBond + broker%10, firstBond + 10 + broker%10, firstBond + 20 + broker%20, firstFund + broker%6}
}

func (w World) setUp() []tx {
	txs := []tx{
		{Op: "set_date", Date: firstDay},
		{Op: "set_date_limit", Days: 30},
		{Op: "open_accounts", First: marketMaker, Count: 2, Broker: 1, Class: 2},
		{Op: "list_asset", Asset: cash, Symbol: "USD", Kind: "cash"},
		{Op: "issue", Asset: cash, First: marketMaker, Count: 2, Amount: 1e14},
		{Op: "install_rule", Rule: stressRule, Wasm: model.StressCharge},
		{Op: "install_rule", Rule: churnRule, Wasm: model.Churn},
	}
	for id := uint32(firstBond); id < assetsEnd; id++ {
		txs = append(txs, listing(id), tx{Op: "issue", Asset: id, First: marketMaker, Count: 2, Amount: 1e14}, ruleFor(id, 0))
	}
	for broker := uint32(1); broker <= modestBroker; broker++ {
		txs = append(txs, tx{Op: "set_authority", Account: marketMaker, Broker: broker, Allowed: true, BandBps: 10000})
		for first := w.hotAccount(broker); first < w.hotAccount(broker+1); first += 500 {
			txs = append(txs, tx{Op: "open_accounts", First: first, Count: 500, Broker: broker, Class: [...]uint32{0, 1, 0, 3, 0, 0, 0, 0, 0, 0, 255}[broker%11]},
				tx{Op: "issue", Asset: cash, First: first, Count: 500, Amount: 3e6})
			for _, asset := range holdingsOf(broker) {
				txs = append(txs, tx{Op: "issue", Asset: asset, First: first, Count: 500, Amount: 1e6})
			}
		}
	}
	if w.HasCalendar {
		txs = append(txs, tx{Op: "set_feature_level", Level: 2})
	}
	return append(txs, rareSetUp()...)
}

func listing(id uint32) tx {
	t := tx{Op: "list_asset", Asset: id, Symbol: fmt.Sprint("A", id), Kind: "fund", Cash: cash, Issuer: issuer, Price: 1e6, BandBps: 200, FeeBps: id % 4}
	if id < firstFund {
		t.Kind, t.CouponBps, t.Frequency = "bond", 100+id*13, [...]uint32{2, 1, 2, 4}[id%4]
		t.Maturity = model.Day(2030+int(id%9), time.Month(id%12+1), 0)
		t.EndOfMonth, t.DayCount = id%3 == 0, [...]string{"act_act", "30_360"}[id%2]
		if id%5 == 0 {
			t.Dated = model.Given(firstDay + int64(id%4) - 1)
		}
	}
	if id == maturesSoon {
		t.Maturity, t.Frequency, t.EndOfMonth = firstDay+12, 12, false
	}
	return t
}

func ruleFor(asset uint32, variant uint64) tx {
	t := tx{Op: "set_rule", Asset: asset}
	switch {
	case asset < firstBond+10:
		t.Rule, t.Param = stressRule, 250+variant
	case asset == stormBond:
		t.Rule, t.Param = churnRule, churnRounds+1
	case asset < firstBond+20 || asset == firstFund:
		t.Rule, t.Param = churnRule, churnRounds+2*variant
	case asset == firstFund+1:
		t.Rule, t.Param = churnRule, 2*variant // cheap enough to be run in place
	}
	// An issuer declares somewhat more than the dearest call. Two declare too little, of cost or of charge.
	t.CostMax = model.Given[uint64](400_000)
	if variant == 1 && asset == firstBond+11 {
		t.CostMax = model.Given[uint64](100)
	} else if variant == 1 && asset == firstBond+12 {
		t.ChargeMax = model.Given[uint64](20)
	}
	return t
}

func marker(id int, broker uint32) tx {
	return tx{Op: "transfer", By: broker, From: 1, To: 2, Asset: markerAsset, Amount: uint64(id) + 1}
}

// opening is the transaction by which a chunk is recognised. Keelhaul's own clients may split a request anywhere, so they are
// given chunks of a single transaction. That is a trade at a price that no other has, whose rule makes them split.
func (w World) opening(id int, c *Chunk) tx {
	if line, _, _ := strings.Cut(c.Text, "\n"); line != "" {
		return model.Parse([]byte(line))
	} else if c.Kind == "urgent" { // nothing but a freeze, of an account that no other request names
		return tx{Op: "set_frozen", Account: 1<<31 + uint32(id), Frozen: true}
	} else if c.Count > 1 {
		return marker(id, c.Broker)
	}
	broker := max(c.Broker, 1)
	t := tx{Op: "trade", By: c.Broker, Buyer: marketMaker, Seller: w.hotAccount(broker) + 7, Asset: holdingsOf(broker)[0], Quantity: uint64(id) + 1, Price: 1e6 + 1}
	if id%2 == 0 {
		t.Buyer, t.Seller = t.Seller, t.Buyer
	}
	return t
}

// transactions gives what a chunk holds.
func (w World) transactions(id int, c *Chunk) []tx {
	if c.Text != "" {
		txs := make([]tx, 0, c.Count)
		for line := range strings.Lines(c.Text) {
			txs = append(txs, model.Parse([]byte(line)))
		}
		return txs
	} else if c.isPiece() {
		whole := Chunk{Kind: c.Kind, Broker: c.Broker, Count: c.Piece.WholeCount}
		return w.transactions(c.Piece.Whole, &whole)[c.Piece.Offset:][:c.Count]
	}
	txs := append(make([]tx, 0, c.Count), w.opening(id, c))
	if c.Kind == "set-up" {
		return append(txs, w.setUp()...)
	}
	d := dealer{w, rand.New(rand.NewPCG(w.Seed, uint64(id)))}
	for len(txs) < c.Count {
		var t tx
		by := c.Broker
		switch draw := d.IntN(1000); {
		case c.Rare:
			t = d.rarity()
			by = t.By
		case c.Broker == 0 && draw < 30:
			t = d.administration(id)
		case c.Broker == 0 && draw >= 992:
			// A broker's own key is stopped at the door, so only the venue can sequence one of its operations in a broker's name.
			t, by = d.administration(id), d.broker()
		case c.Costly:
			t = d.costlyGroup(c.Broker)
		case c.Broker == hostileBroker:
			t = d.hostility(id)
		case c.Broker == modestBroker:
			t = d.modesty()
		case c.Cheap && c.Broker == 0 && draw == 30:
			t = tx{Op: "set_feature_level", Level: c.Level}
		case c.Cheap:
			t = d.cheapDealing(cmp.Or(c.Broker, d.broker()))
		case c.Broker == 0:
			t = d.dealing(d.broker())
		default:
			t = d.dealing(c.Broker)
		}
		t.By = by
		txs = append(txs, t)
	}
	if w.HasNotes && c.ID != "" {
		annotate(id, txs)
	}
	return txs
}

type dealer struct {
	World
	*rand.Rand
}

func (d dealer) broker() uint32 { return 1 + d.Uint32N(brokers) }

func (d dealer) otherBroker(than uint32) uint32 { return (than+d.Uint32N(brokers-1))%brokers + 1 }

// client is the hot account one time in four, and otherwise leans towards low numbers.
func (d dealer) client(broker uint32) uint32 {
	if d.IntN(4) == 0 {
		return d.hotAccount(broker)
	}
	return d.hotAccount(broker) + d.Uint32N(1+d.Uint32N(d.PerBroker))
}

func (d dealer) amount() uint64 { return 1000 * (1 + d.Uint64N(300)) }

func (d dealer) dealing(broker uint32) tx {
	switch draw := d.IntN(100); {
	case draw < 4:
		group := tx{Op: "atomic"}
		for range 2 + d.IntN(3) {
			group.Txs = append(group.Txs, d.movement(broker))
		}
		return group
	case draw < 5:
		t := tx{Op: "set_authority", Account: d.hotAccount(broker), Broker: d.broker(), Allowed: d.IntN(2) == 0, BandBps: 10000}
		if t.Broker%2 == 0 {
			t.BandBps, t.Limit = 100, model.Given(uint64(t.Broker)*10000)
		}
		return t
	}
	return d.movement(broker)
}

func (d dealer) movement(broker uint32) tx {
	own, other := d.client(broker), d.client(d.otherBroker(broker))
	hot, otherHot := d.hotAccount(broker), d.hotAccount(d.otherBroker(broker))
	held := holdingsOf(broker)
	trade := tx{Op: "trade", Buyer: marketMaker, Seller: own, Asset: held[d.IntN(4)], Quantity: d.amount(), Price: 988000 + 3000*d.Uint64N(9)}
	switch draw := d.IntN(100); {
	case draw < 25:
		return tx{Op: "transfer", From: hot, To: otherHot, Asset: cash, Amount: d.amount()}
	case draw < 50:
		return tx{Op: "transfer", From: own, To: other, Asset: cash, Amount: d.amount()}
	case draw < 54:
		return tx{Op: "sweep", From: hot, To: other, Asset: cash, Keep: d.Uint64N(3) * 50000}
	case draw < 58:
		return tx{Op: "transfer", From: own, To: other, Asset: trade.Asset, Amount: d.amount()}
	case draw < 71:
	case draw < 84:
		trade.Buyer, trade.Seller = own, marketMaker
	case draw < 89:
		trade.Buyer = other // needs the venue, or an authority that comes and goes
	case draw < 94:
		return tx{Op: "subscribe", Account: own, Asset: held[3], CashAmount: d.amount()}
	case draw < 98:
		return tx{Op: "redeem", Account: own, Asset: held[3], Units: d.amount()}
	case draw < 99:
		return tx{Op: "transfer", From: own, To: farAccounts + d.Uint32N(4000), Asset: cash, Amount: 1000}
	default:
		trade.Asset, trade.Quantity = d.Uint32N(assetsEnd), [...]uint64{1, 1<<63 - 1}[d.IntN(2)]
	}
	return trade
}

// administration changes what rules and checks read, in the midst of the traffic.
func (d dealer) administration(chunk int) tx {
	asset := firstBond + d.Uint32N(assetsEnd-firstBond)
	switch draw := d.IntN(100); {
	case draw < 25:
		return tx{Op: "set_price", Asset: asset, Price: 990000 + 1000*d.Uint64N(21)}
	case draw < 55 || draw < 60 && d.HasCalendar:
		return tx{Op: "set_frozen", Account: d.hotAccount(d.broker()), Frozen: d.IntN(12) == 0}
	case draw < 56:
		return tx{Op: "set_date", Date: firstDay + 3650} // a mistyped year
	case draw < 60:
		return tx{Op: "set_date", Date: firstDay + int64(chunk/chunksPerDay) - d.Int64N(2)}
	case draw < 68:
		return ruleFor(asset, d.Uint64N(2))
	case draw < 78:
		return tx{Op: "open_accounts", First: farAccounts + d.Uint32N(3999), Count: 2, Broker: d.broker(), Class: d.Uint32N(256)}
	case draw < 86:
		return tx{Op: "issue", Asset: cash, First: d.client(d.broker()), Count: 3, Amount: d.amount()}
	case draw < 94:
		return tx{Op: "retire", Asset: cash, Account: d.client(d.broker()), Amount: d.amount()}
	case draw < 96:
		return listing(assetsEnd + d.Uint32N(40))
	case draw < 97:
		return tx{Op: "install_rule", Rule: 3 + d.Uint32N(40), Wasm: model.Churn}
	}
	return tx{Op: "set_rule", Asset: firstBond + 21, Rule: 3 + d.Uint32N(40), Param: churnRounds, CostMax: model.Given[uint64](400_000)}
}
