package model

// The JSON and the canonical encoding of the operations that levels 2 to 4 add.

import (
	"bytes"
	"cmp"
	"fmt"
	"reflect"
	"slices"
	"strings"
)

// laterOperations begins at 0x0f. It has each one's fields, in the order and the notation of docs/reference/encodings.md.
var laterOperations = [][2]string{
	{"set_account", "account broker? class:byte?"}, {"set_asset", "asset suspended? forward?"}, {"set_open_limit", "broker limit"},
	{"reserve", "account ref to asset amount until?"}, {"release", "account ref amount?"}, {"capture", "account ref amount?"},
	{"instruct", "seller buyer ref asset quantity cash_amount settle_date partial held"}, {"set_hold", "seller buyer ref held"},
	{"cancel", "seller buyer ref"}, {"settle", ""}, {"announce", "asset record_date?"}, {"declare", "asset rate retire_ppm next?"},
	{"pay_holders", "asset first count"}, {"order", "account asset cash_amount units"}, {"withdraw_order", "account asset closed"},
	{"cut_off", "asset"}, {"strike", "asset price fill_ppm"}, {"fill_orders", "asset first count"}, {},
	{"coupon", "asset date outside"}, {"track", "asset due"}, {"close_day", "date"}, {"set_decimals", "asset decimals"}, {"set_tolerance", "asset amount"},
}

const firstLaterCode, itemFields = 0x0f, "seller buyer ref quantity?"

// IsOfALaterLevel says whether level 1 lacks the operation.
func (t *Tx) IsOfALaterLevel() bool { return laterMeanings[t.Op] != nil }

func (t *Tx) laterPlace() int {
	return slices.IndexFunc(laterOperations, func(each [2]string) bool { return each[0] == t.Op })
}

// field gives an int64 for a date, and nil for what is left out. An optional amount that is stated is above 0.
func (t *Tx) field(notation string) (name string, value any) {
	name, isOptional := strings.CutSuffix(notation, "?")
	name = strings.TrimSuffix(name, ":byte")
	field := reflect.ValueOf(t).Elem().Field(fieldPlaces[strings.ReplaceAll(name, "_", "")])
	isAbsent := field.IsZero()
	switch name {
	case "fill_ppm":
		return name, *cmp.Or(t.FillPpm, Given[uint64](million))
	case "broker":
		isAbsent = !t.hasBroker
	case "class":
		isAbsent = !t.hasClass
	}
	if isOptional && isAbsent {
		return name, nil
	} else if field = reflect.Indirect(field); field.CanUint() {
		return name, field.Uint()
	}
	return name, field.Interface()
}

// appendNamed writes each field that is stated, and a comma after it.
func (t *Tx) appendNamed(out []byte, fields string) []byte {
	for notation := range strings.FieldsSeq(fields) {
		name, value := t.field(notation)
		if day, isDate := value.(int64); isDate {
			out = fmt.Appendf(out, `%q:%q,`, name, DateText(day))
		} else if value != nil {
			out = fmt.Appendf(out, `%q:%v,`, name, value)
		}
	}
	return out
}

func withoutComma(out []byte) []byte { return bytes.TrimSuffix(out, []byte(",")) }

func (t *Tx) appendLaterJSON(out []byte) []byte {
	out = t.appendNamed(out, laterOperations[t.laterPlace()][1])
	switch t.Op {
	case "declare":
		out = t.appendNamed(out, "per? extra?")
	case "settle":
		out = append(out, `"items":[`...)
		for i := range t.Items {
			out = append(withoutComma(t.Items[i].appendNamed(append(out, '{'), itemFields)), "},"...)
		}
		return append(withoutComma(out), ']')
	}
	return withoutComma(out)
}

func (t *Tx) appendFields(out []byte, fields string) []byte {
	for notation := range strings.FieldsSeq(fields) {
		_, value := t.field(notation)
		if strings.HasSuffix(notation, "?") {
			out = append(out, flag(value != nil))
		}
		switch value := value.(type) {
		case bool:
			out = append(out, flag(value))
		case int64:
			out = numbers(out, value)
		case uint64:
			if strings.Contains(notation, ":byte") {
				out = append(out, byte(value))
			} else {
				out = numbers(out, value)
			}
		}
	}
	return out
}

// appendTagged takes the values of the tags from 0 on, with nil for one that is not stated.
func appendTagged(out []byte, values ...[]byte) []byte {
	var tagged []byte
	for tag, value := range values {
		if value != nil {
			tagged = append(append(tagged, byte(tag)), value...)
		}
	}
	return append(numbers(out, len(tagged)), tagged...)
}

func (t *Tx) appendLaterOperation(out []byte) []byte {
	place := t.laterPlace()
	code, fields := byte(firstLaterCode+place), laterOperations[place][1]
	switch {
	case t.Extra != nil:
		var per []byte
		if t.Per > 0 {
			per = numbers(nil, t.Per)
		}
		return appendTagged(t.appendFields(append(out, code+0x40), fields), per, []byte{flag(*t.Extra)})
	case t.Per > 0:
		code, fields = 0x21, "asset rate per retire_ppm next?"
	}
	if out = t.appendFields(append(out, code), fields); t.Op == "settle" {
		out = numbers(out, len(t.Items))
		for i := range t.Items {
			out = t.Items[i].appendFields(out, itemFields)
		}
	}
	return out
}

func (t *Tx) statesAccrual() bool { return t.hasHundredths || t.FirstCoupon != nil }

func (t *Tx) appendListing(out []byte) []byte {
	listing := t.appendKind(append(numbers(nil, t.Asset, uint32(len(t.Symbol))), t.Symbol...))
	switch {
	case t.Decimals != nil: // which no bond has
		return appendTagged(append(append(out, 0x44), listing...), nil, []byte{byte(*t.Decimals)})
	case t.statesAccrual():
		return t.appendFields(append(append(out, 0x0e), listing...), "coupon_hundredths:byte first_coupon?")
	}
	return append(append(out, 0x04), listing...)
}
