// Package model is docs/reference/transactions.md and docs/reference/state-root.md, written again from those pages alone.
package model

import (
	"cmp"
	"fmt"
	"strconv"
	"time"
)

// Tx has the fields of every operation. Each operation uses a few.
type Tx struct {
	Op, Symbol, Kind, Wasm                           string
	Reference, Memo                                  string // no result depends on them
	By, Broker, Class, First, Count, Account         uint32
	From, To, Buyer, Seller, Asset, Cash, Issuer     uint32
	Rule, BandBps, FeeBps, CouponBps, Frequency      uint32
	Amount, Keep, Quantity, CashAmount, Units, Price uint64
	Param                                            uint64
	Date, Maturity                                   int64 // days since 1970-01-01
	Level                                            uint32
	Days                                             uint32
	CostMax, ChargeMax, Limit                        *uint64 // nil if left out
	Dated                                            *int64  // nil if left out
	DayCount                                         string  // empty if left out
	Frozen, Allowed, EndOfMonth                      bool
	Txs                                              []Tx

	// The later levels' fields.
	Ref, Rate, RetirePpm, CouponHundredths uint64
	Per                                    uint64 // 0 if left out
	FillPpm                                *uint64
	SettleDate                             int64
	Until, RecordDate, Next, FirstCoupon   *int64
	Suspended, Forward                     *bool
	Partial, Held, Closed                  bool
	hasBroker, hasClass, hasHundredths     bool
	Due                                    int64
	Outside                                bool
	Extra                                  *bool
	Decimals                               *uint32
	Items                                  []Tx
}

const secondsPerDay = 86400

const thirty360 = "30_360"

// Given makes the value of a field that may be left out.
func Given[T any](value T) *T { return &value }

func (t *Tx) costMax() uint64 { return *cmp.Or(t.CostMax, Given[uint64](10_000_000)) }

func (t *Tx) chargeMax() uint64 { return *cmp.Or(t.ChargeMax, Given[uint64](maxAmount)) }

// Day is the number of a calendar date. Months out of range carry into the year.
func Day(year int, month time.Month, day int) int64 {
	return time.Date(year, month, day, 0, 0, 0, 0, time.UTC).Unix() / secondsPerDay
}

func calendar(day int64) time.Time { return time.Unix(day*secondsPerDay, 0).UTC() }

// DateText is a day as YYYY-MM-DD.
func DateText(day int64) string { return calendar(day).Format(time.DateOnly) }

// AppendJSON writes the transaction with all its optional fields.
func (t *Tx) AppendJSON(out []byte, withBy bool) []byte {
	out = append(append(append(out, `{"op":"`...), t.Op...), `",`...)
	put := func(format string, values ...any) { out = fmt.Appendf(out, format, values...) }
	// Transfers and trades are most of the traffic, and are written without the cost of a format.
	field := func(name string, value uint64) { out = strconv.AppendUint(append(out, name...), value, 10) }
	if withBy {
		field(`"by":`, uint64(t.By))
		out = append(out, ',')
	}
	if t.Reference != "" {
		put(`"reference":%q,`, t.Reference)
	}
	if t.Memo != "" {
		put(`"memo":%q,`, t.Memo)
	}
	switch t.Op {
	case "transfer":
		field(`"from":`, uint64(t.From))
		field(`,"to":`, uint64(t.To))
		field(`,"asset":`, uint64(t.Asset))
		field(`,"amount":`, t.Amount)
	case "sweep":
		put(`"from":%d,"to":%d,"asset":%d,"keep":"%d"`, t.From, t.To, t.Asset, t.Keep)
	case "trade":
		field(`"buyer":`, uint64(t.Buyer))
		field(`,"seller":`, uint64(t.Seller))
		field(`,"asset":`, uint64(t.Asset))
		field(`,"quantity":`, t.Quantity)
		field(`,"price":`, t.Price)
	case "subscribe":
		put(`"account":%d,"asset":%d,"cash_amount":%d`, t.Account, t.Asset, t.CashAmount)
	case "redeem":
		put(`"account":%d,"asset":%d,"units":%d`, t.Account, t.Asset, t.Units)
	case "atomic":
		put(`"txs":[`)
		for i := range t.Txs {
			out = append(t.Txs[i].AppendJSON(out, false), ',')
		}
		out[len(out)-1] = ']'
	case "open_accounts":
		put(`"first":%d,"count":%d,"broker":%d,"class":%d`, t.First, t.Count, t.Broker, t.Class)
	case "list_asset":
		put(`"asset":%d,"symbol":%q,"kind":%q`, t.Asset, t.Symbol, t.Kind)
		if t.Kind != "cash" {
			put(`,"cash":%d,"issuer":%d,"price":%d,"band_bps":%d,"fee_bps":%d`, t.Cash, t.Issuer, t.Price, t.BandBps, t.FeeBps)
		}
		if t.Kind == "bond" {
			put(`,"coupon_bps":%d,"frequency":%d,"maturity":%q`, t.CouponBps, t.Frequency, DateText(t.Maturity))
			put(`,"end_of_month":%t,"day_count":%q`, t.EndOfMonth, cmp.Or(t.DayCount, "act_act"))
			if t.Dated != nil {
				put(`,"dated":%q`, DateText(*t.Dated))
			}
		}
		if t.statesAccrual() {
			out = withoutComma(t.appendNamed(append(out, ','), "coupon_hundredths first_coupon?"))
		}
		out = withoutComma(t.appendNamed(append(out, ','), "decimals?"))
	case "issue":
		put(`"asset":%d,"first":%d,"count":%d,"amount":%d`, t.Asset, t.First, t.Count, t.Amount)
	case "retire":
		put(`"asset":%d,"account":%d,"amount":%d`, t.Asset, t.Account, t.Amount)
	case "set_price":
		put(`"asset":%d,"price":%d`, t.Asset, t.Price)
	case "set_date":
		put(`"date":%q`, DateText(t.Date))
	case "set_frozen":
		put(`"account":%d,"frozen":%t`, t.Account, t.Frozen)
	case "set_authority":
		put(`"account":%d,"broker":%d,"allowed":%t,"band_bps":%d`, t.Account, t.Broker, t.Allowed, t.BandBps)
		if t.Limit != nil {
			put(`,"limit":%d`, *t.Limit)
		}
	case "set_date_limit":
		put(`"days":%d`, t.Days)
	case "set_feature_level":
		put(`"level":%d`, t.Level)
	case "install_rule":
		put(`"rule":%d,"wasm":%q`, t.Rule, t.Wasm)
	case "set_rule":
		put(`"asset":%d,"rule":%d,"param":%d,"cost_max":%d,"charge_max":"%d"`, t.Asset, t.Rule, t.Param, t.costMax(), t.chargeMax())
	default:
		out = t.appendLaterJSON(out)
	}
	return append(out, '}')
}

// Fingerprint digests a transaction's JSON, whatever the order of its fields and whether its
// integers are quoted. It lets a record of many millions be compared with the log in little memory.
func Fingerprint(text []byte) uint64 {
	const offset, prime = 14695981039346656037, 1099511628211
	var sum, member uint64
	field, depth := uint64(offset), 0
	for _, c := range text {
		switch c {
		case '"', ' ':
			continue
		case '{':
			if depth++; depth > 1 {
				member++
			}
		case '}', ',', '[', ']':
		default:
			field = (field ^ uint64(c)) * prime
			continue
		}
		if field != offset {
			if depth > 1 {
				field += member * prime
			}
			field = (field ^ field>>31) * 0x9e3779b97f4a7c15
			sum += field ^ field>>29
		}
		if field = offset; c == '}' {
			depth--
		}
	}
	return sum
}
