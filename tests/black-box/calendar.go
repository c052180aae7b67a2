package main

// The venue's day, with --level 4. It begins at level 2, rises to 3 and 4 under load, and pays each coupon as it falls due.
// Each step goes by what the assets' records say, so it goes on rightly after any recovery.

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"keelhaul/independent-check/model"
)

const (
	daysAtLevel2, daysBeforeLevel4 = 4, 9
	firstNewBond, newBondHolders   = 20_000, 40
	// The issuer is given this much for each payment, as the market maker holds so much of every bond.
	couponFunds = 100_000_000_000_000
)

// A script is the transactions of a request, one to a line.
type script []string

func (s *script) add(by uint32, op, format string, values ...any) {
	*s = append(*s, fmt.Sprintf(`{"by":%d,"op":%q,`, by, op)+fmt.Sprintf(format, values...)+"}")
}

func (c *courier) perform(broker uint32, s script) bool {
	return c.deliver(c.newChunk(Chunk{Kind: "traffic", Broker: broker, ID: newID(0), Count: len(s), Text: strings.Join(s, "\n")})).Code == "ok"
}

func dayOf(text string) int64 {
	day, err := time.Parse(time.DateOnly, text)
	must(err)
	return model.Day(day.Date())
}

// A catalog is what the calendar needs of the venue.
type catalog struct {
	level  uint32
	today  int64
	assets []assetRecord
}

func (r *run) readCatalog() (v catalog, ok bool) {
	var status struct {
		Level uint32 `json:"feature_level"`
	}
	var page struct{ Assets []assetRecord }
	var newest struct{ Entry shownEntry } // for the date, which an earlier release does not give with the assets
	read := func(path string, answer any) bool { return r.ask(r.anyGateway(), 0, path, nil, answer).Code == "ok" }
	if !read("/v1/status", &status) || !read(fmt.Sprint("/v1/transactions/", r.acknowledged.Load()), &newest) || !read("/v1/assets", &page) {
		return v, false
	}
	v = catalog{status.Level, dayOf(newest.Entry.Date), page.Assets}
	r.catalog.Store(&v)
	return v, true
}

func (a *assetRecord) nextPayment(after int64) string {
	terms, err := json.Marshal(a.bondTerms)
	must(err)
	listing := model.Parse(terms)
	return model.DateText(*cmp.Or(listing.NextPayment(after), &listing.Maturity))
}

func (r *run) startCalendar(calls *sync.WaitGroup) {
	c, dayLength := r.newCourier(calls), map[bool]time.Duration{false: 1500 * time.Millisecond, true: 5 * time.Second}[r.record.Honest]
	calls.Go(func() {
		for !eventually(dayLength, r.stopping.Load) {
			c.passDay()
		}
	})
	calls.Go(func() { r.repeat(50*time.Millisecond, func() { calls.Go(c.deal) }) })
}

func (c *courier) passDay() {
	v, ok := c.readCatalog()
	if !ok {
		return
	}
	wanted := uint32(4)
	if age := v.today - firstDay; age < daysAtLevel2 {
		wanted = 2
	} else if age < daysBeforeLevel4 {
		wanted = 3
	}
	if wanted = min(wanted, c.levelKnown.Load()); v.level < wanted {
		c.raiseLevel(wanted)
	} else if v.level < 4 {
		c.perform(0, v.earlyDay())
	} else {
		if rand.IntN(3) == 0 {
			c.closeDay(v.today)
		}
		if c.perform(0, c.laterDay(v)) && !c.record.Honest {
			var late script
			late.add(0, "transfer", `"from":1,"to":2,"asset":%d,"amount":%d`, markerAsset, 1<<62+rand.Int64N(1<<61))
			late.add(0, "set_date", `"date":%q`, model.DateText(v.today+6))
			c.submit(c.anyGateway(), c.newChunk(Chunk{Kind: "malformed", Count: len(late), Text: strings.Join(late, "\n")}))
		}
	}
}

func (c *courier) raiseLevel(level uint32) bool {
	var s script
	s.add(0, "set_feature_level", `"level":%d`, level)
	return c.perform(0, s)
}

func (c *courier) closeDay(today int64) bool {
	var s script
	for _, day := range []int64{today - 1, today, today} {
		s.add(0, "close_day", `"date":%q`, model.DateText(day))
	}
	s.add(0, "set_date", `"date":%q`, model.DateText(today))
	return c.perform(0, s[:3]) && c.perform(0, s[3:])
}

func (v catalog) anySecurity() *assetRecord { return &v.assets[1+rand.IntN(len(v.assets)-1)] }

// earlyDay pays an event as levels 2 and 3 do, and announces a coupon that it leaves to level 4.
func (v catalog) earlyDay() (s script) {
	day, asset := v.today+1+rand.Int64N(4), v.anySecurity().Asset
	s.add(0, "set_date", `"date":%q`, model.DateText(day))
	s.add(0, "announce", `"asset":%d,"record_date":%q`, asset, model.DateText(day))
	s.add(0, "declare", `"asset":%d,"rate":%s`, asset, map[uint32]string{2: "2062500000", 3: `1,"per":300`}[v.level])
	if bond := v.anySecurity(); bond.Kind == "bond" {
		s.add(marketMaker, "announce", `"asset":%d,"record_date":%q`, bond.Asset, bond.nextPayment(day))
	}
	return s
}

// laterDay is what `open-day` would send, and then all that an operator might get wrong.
func (c *courier) laterDay(v catalog) (s script) {
	day := v.today + 1 + rand.Int64N(map[bool]int64{false: 7, true: 2}[c.record.Honest])
	today := model.DateText(day)
	s.add(0, "set_date", `"date":%q`, today)
	for _, a := range v.assets {
		if a.Kind == "bond" && !a.Tracked {
			a.Due = a.nextPayment(v.today - int64(rand.IntN(20)/19*30))
			if a.RecordDate != "" {
				a.Due = min(a.Due, a.RecordDate)
			}
			s.add(0, "track", `"asset":%d,"due":%q`, a.Asset, a.Due)
		}
		if a.Due != "" && a.Due <= today && rand.IntN(8) > 0 { // the others stay overdue for a day
			s.add(0, "issue", `"asset":%d,"first":%d,"amount":%d`, cash, issuer, couponFunds)
			s.add(anyOf[uint32](0, 0, marketMaker), "coupon", `"asset":%d,"date":%q,"outside":%t`, a.Asset, a.Due, rand.IntN(10) == 0)
			s.add(0, "coupon", `"asset":%d,"date":%q`, a.Asset, a.Due)
		}
	}
	s.add(0, "set_tolerance", `"asset":%d,"amount":%d`, cash, anyOf(0, 25, 25, 50))
	s.add(0, "set_decimals", `"asset":%d,"decimals":%d`, anyOf(cash, v.anySecurity().Asset), rand.IntN(19))
	s.add(0, "list_asset", `"asset":%d,"symbol":"CASH %d","kind":"cash","decimals":%d`, 2*firstNewBond+day-firstDay, rand.IntN(8), rand.IntN(19))
	c.listNewBond(&s, day)
	if a := v.anySecurity(); a.Kind == "bond" && !c.record.Honest {
		s.add(0, "track", `"asset":%d,"due":%q`, a.Asset, a.Maturity)
		s.add(0, "coupon", `"asset":%d,"date":%q,"outside":%t`, a.Asset, anyOf(today, a.Maturity, cmp.Or(a.Due, today)), rand.IntN(2) == 0)
		s.add(0, "announce", `"asset":%d,"record_date":%q`, a.Asset, today)
		s.add(0, "declare", `"asset":%d,"rate":1000000%s`, a.Asset, anyOf("", `,"extra":false`, `,"extra":true`, `,"extra":true,"per":7000000001`, `,"retire_ppm":1000`))
		s.add(0, "announce", `"asset":%d`, a.Asset)
	}
	return s
}

// listNewBond gives the parties a monthly bond that is soon redeemed, with a first coupon of any length.
func (c *courier) listNewBond(s *script, day int64) {
	id := firstNewBond + day - firstDay
	terms := tx{Kind: "bond", CouponBps: 1, Frequency: 12, Maturity: day + 70 + rand.Int64N(60)}
	first := *terms.NextPayment(day)
	dated := fmt.Sprintf(`,"dated":%q`, model.DateText(day))
	long := fmt.Sprintf(`%s,"first_coupon":%q`, dated, model.DateText(*terms.NextPayment(first)))
	s.add(0, "list_asset", `"asset":%d,"symbol":"NEW%[1]d","kind":"bond","cash":%d,"issuer":%d,"price":1000000,"fee_bps":1,"frequency":12,"maturity":%q,"day_count":%q,"coupon_bps":%s%s`,
		id, cash, issuer, model.DateText(terms.Maturity), anyOf("act_act", "30_360"), anyOf("0", "400", `412,"coupon_hundredths":50`), anyOf("", dated, long))
	for i := range parties {
		s.add(0, "issue", `"asset":%d,"first":%d,"count":%d,"amount":%d`, id, c.party(i).first, newBondHolders, 500_000+rand.IntN(1000))
	}
}

// endLastDay waits for the clerks to do all that is due, and closes the day so that the log ends.
func (r *run) endLastDay(calls *sync.WaitGroup) {
	var v catalog
	c := r.newCourier(calls)
	step := func(do func() bool) {
		if !eventually(recoveryLimit, func() (ok bool) { v, ok = r.readCatalog(); return ok && do() }) {
			r.fail("the last day cannot be ended")
		}
	}
	step(func() bool { return c.raiseLevel(4) })
	step(func() bool { return c.perform(0, c.laterDay(v)) })
	var undone string
	isDone := eventually(settlementLimit, func() bool { undone = r.undoneWork(); return undone == "" })
	r.observe("clerks: in the end every holder is paid, and no instruction is ready", isDone, "%s", undone)
	step(func() bool { return c.closeDay(v.today) })
	time.Sleep(2 * time.Second) // for a request of theirs that was under way
	r.say("closed the last day, %s", model.DateText(v.today))
}

func (r *run) undoneWork() string {
	var ready struct{ Instructions []json.RawMessage }
	v, ok := r.readCatalog()
	if !ok || r.ask(r.anyGateway(), 0, "/v1/instructions?state=ready", nil, &ready).Code != "ok" {
		return "it cannot be read"
	} else if len(ready.Instructions) > 0 {
		return string(ready.Instructions[0])
	}
	for _, a := range v.assets {
		if a.Paying {
			return fmt.Sprint("the event of ", a.Asset)
		}
	}
	return ""
}
