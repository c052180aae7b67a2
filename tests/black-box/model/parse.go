package model

import (
	"reflect"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/segmentio/encoding/json"
)

// fieldPlaces finds a field of Tx by its name in lower case.
var fieldPlaces = func() map[string]int {
	places := map[string]int{}
	for _, field := range reflect.VisibleFields(reflect.TypeFor[Tx]()) {
		places[strings.ToLower(field.Name)] = field.Index[0]
	}
	return places
}()

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func decode[T any](text []byte) (value T) {
	err := json.Unmarshal(text, &value)
	return must(value, err)
}

// Parse reads one well-formed transaction, and panics at anything else.
func Parse(text []byte) Tx {
	t := Tx{BandBps: basisPoints}
	for name, value := range decode[map[string]json.RawMessage](text) {
		if name == "reference" || name == "memo" {
			continue // No result depends on them.
		}
		place, known := fieldPlaces[strings.ReplaceAll(name, "_", "")]
		if !known {
			panic("the model does not know the field " + name)
		}
		t.hasBroker, t.hasClass = t.hasBroker || name == "broker", t.hasClass || name == "class"
		t.hasHundredths = t.hasHundredths || name == "coupon_hundredths"
		field, unquoted := reflect.ValueOf(&t).Elem().Field(place), strings.Trim(string(value), `"`)
		if field.Kind() == reflect.Pointer {
			field.Set(reflect.New(field.Type().Elem()))
			field = field.Elem()
		}
		switch field.Kind() {
		case reflect.String:
			field.SetString(decode[string](value))
		case reflect.Bool:
			field.SetBool(decode[bool](value))
		case reflect.Int64:
			field.SetInt(Day(must(time.Parse(time.DateOnly, unquoted)).Date()))
		case reflect.Slice:
			for _, member := range decode[[]json.RawMessage](value) {
				field.Set(reflect.Append(field, reflect.ValueOf(Parse(member))))
			}
		default:
			field.SetUint(must(strconv.ParseUint(unquoted, 10, 64)))
		}
	}
	if t.Count == 0 && slices.Contains([]string{"open_accounts", "issue", "pay_holders", "fill_orders"}, t.Op) {
		t.Count = 1
	}
	return t
}
