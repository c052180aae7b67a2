package model

// The canonical encodings of docs/reference/encodings.md, over which a header's two hashes are taken.

import (
	"encoding/base64"
	"encoding/binary"
	"slices"
)

var (
	movements  = []string{"transfer", "sweep", "trade", "subscribe", "redeem"}
	operations = []string{"", "atomic", "set_authority", "open_accounts", "list_asset", "issue", "retire",
		"set_price", "set_date", "set_frozen", "install_rule", "set_rule", "set_date_limit", "set_feature_level"}
	statuses = []string{"ok", "not_permitted", "already_exists", "unknown_asset", "unknown_account", "unknown_rule", "wrong_kind", "overflow",
		"insufficient_funds", "date_in_past", "frozen", "matured", "off_market", "too_small", "rule_denied", "rule_failed",
		"date_too_far", "over_limit", "suspended", "still_paying", "unknown_ref", "too_much", "lapsed", "mismatch",
		"unmatched", "not_due", "on_hold", "no_partial", "short_of_securities", "already_paid", "day_closed"}
)

func numbers[T uint32 | uint64 | int64 | int](out []byte, values ...T) []byte {
	for _, value := range values {
		out = binary.AppendUvarint(out, uint64(value))
	}
	return out
}

func optional[T uint64 | int64](out []byte, value *T) []byte {
	if value == nil {
		return append(out, 0)
	}
	return numbers(append(out, 1), *value)
}

func flag(set bool) byte {
	if set {
		return 1
	}
	return 0
}

// AppendResult encodes a result.
func AppendResult(out []byte, status string, amount uint64) []byte {
	return numbers(numbers(out, slices.Index(statuses, status)), amount)
}

// A Status is a result's status as it is encoded. It holds no pointer, so a record of many millions costs the garbage collector nothing.
type Status uint8

const unknownStatus = 255

// StatusNamed gives a status that equals no documented one if the name is not documented.
func StatusNamed(name string) Status { return Status(slices.Index(statuses, name)) }

// StatusNumbered decodes a result's status.
func StatusNumbered(code uint64) Status { return Status(min(code, unknownStatus)) }

func (s Status) String() string {
	if int(s) >= len(statuses) {
		return "(unknown)"
	}
	return statuses[s]
}

// UnmarshalText reads a status from JSON.
func (s *Status) UnmarshalText(name []byte) error {
	*s = StatusNamed(string(name))
	return nil
}

// AppendCanonical encodes a transaction.
func (t *Tx) AppendCanonical(out []byte) []byte {
	if out = numbers(out, t.By); t.Op == "list_asset" {
		return t.appendListing(out)
	} else if t.IsOfALaterLevel() {
		return t.appendLaterOperation(out)
	}
	out = numbers(out, max(0, slices.Index(operations, t.Op)))
	switch t.Op {
	case "atomic":
		out = numbers(out, len(t.Txs))
		for i := range t.Txs {
			out = t.Txs[i].appendMovement(out)
		}
		return out
	case "set_authority":
		return optional(numbers(append(numbers(out, t.Account, t.Broker), flag(t.Allowed)), t.BandBps), t.Limit)
	case "open_accounts":
		return append(numbers(out, t.First, t.Count, t.Broker), byte(t.Class))
	case "issue":
		return numbers(numbers(out, t.Asset, t.First, t.Count), t.Amount)
	case "retire":
		return numbers(numbers(out, t.Asset, t.Account), t.Amount)
	case "set_price":
		return numbers(numbers(out, t.Asset), t.Price)
	case "set_date":
		return numbers(out, t.Date)
	case "set_frozen":
		return append(numbers(out, t.Account), flag(t.Frozen))
	case "install_rule":
		module, _ := base64.StdEncoding.DecodeString(t.Wasm)
		return append(numbers(out, t.Rule, uint32(len(module))), module...)
	case "set_rule":
		return numbers(numbers(out, t.Asset, t.Rule), t.Param, t.costMax(), t.chargeMax())
	case "set_date_limit":
		return numbers(out, t.Days)
	case "set_feature_level":
		return numbers(out, t.Level)
	}
	return t.appendMovement(out)
}

func (t *Tx) appendKind(out []byte) []byte {
	if t.Kind == "cash" {
		return append(out, 0)
	}
	out = numbers(numbers(numbers(out, 1, t.Cash, t.Issuer), t.Price), t.BandBps, t.FeeBps)
	if t.Kind == "fund" {
		return append(out, 0)
	}
	out = numbers(append(numbers(out, 1, t.CouponBps), byte(t.Frequency)), t.Maturity)
	return append(optional(append(out, flag(t.EndOfMonth)), t.Dated), flag(t.DayCount == thirty360))
}

func (t *Tx) appendMovement(out []byte) []byte {
	out = numbers(out, slices.Index(movements, t.Op))
	switch t.Op {
	case "transfer":
		return numbers(numbers(out, t.From, t.To, t.Asset), t.Amount)
	case "sweep":
		return numbers(numbers(out, t.From, t.To, t.Asset), t.Keep)
	case "trade":
		return numbers(numbers(out, t.Buyer, t.Seller, t.Asset), t.Quantity, t.Price)
	case "subscribe":
		return numbers(numbers(out, t.Account, t.Asset), t.CashAmount)
	}
	return numbers(numbers(out, t.Account, t.Asset), t.Units)
}
