package model

import (
	"encoding/json"
	"fmt"
	"os"
	"reflect"
	"strconv"
	"strings"
	"testing"
	"time"
)

func parse(fields map[string]any) Tx {
	t := Tx{Count: 1, BandBps: basisPoints}
	for name, value := range fields {
		field := reflect.ValueOf(&t).Elem().FieldByNameFunc(func(own string) bool {
			return strings.EqualFold(own, strings.ReplaceAll(name, "_", ""))
		})
		if field.Kind() == reflect.Pointer {
			field.Set(reflect.New(field.Type().Elem()))
			field = field.Elem()
		}
		switch field.Kind() {
		case reflect.String, reflect.Bool:
			field.Set(reflect.ValueOf(value))
		case reflect.Int64:
			date, _ := time.Parse(time.DateOnly, value.(string))
			field.SetInt(Day(date.Date()))
		case reflect.Slice:
			for _, member := range value.([]any) {
				t.Txs = append(t.Txs, parse(member.(map[string]any)))
			}
		default:
			number, _ := strconv.ParseUint(fmt.Sprint(value), 10, 64)
			field.SetUint(number)
		}
	}
	return t
}

func read(t *testing.T, path string) string {
	text, err := os.ReadFile("../../../" + path)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

// The other vectors have rules whose meaning the model does not know.
func TestTheModelGivesTheVectorsResultsAndTheDocumentedRoots(t *testing.T) {
	for _, name := range []string{"stress-charge", "extremes"} {
		state, results := Genesis(), strings.Split(read(t, "tests/vectors/"+name+".results"), "\n")
		lines := json.NewDecoder(strings.NewReader(read(t, "tests/vectors/"+name+".jsonl")))
		lines.UseNumber()
		var legs strings.Builder
		for i := 0; lines.More(); i++ {
			var fields map[string]any
			if err := lines.Decode(&fields); err != nil {
				t.Fatal(err)
			}
			tx := parse(fields)
			status, amount := state.Apply(&tx)
			if got := fmt.Sprintf("%d %s %d", i+1, status, amount); got != results[i] {
				t.Fatalf("%s: %q, not %q", name, got, results[i])
			}
			for _, leg := range state.Legs() {
				fmt.Fprintln(&legs, i+1, leg.Kind, leg.From, leg.To, leg.Asset, leg.Amount)
			}
		}
		if name != "extremes" && strings.ReplaceAll(legs.String(), fmt.Sprint(" ", Nobody, " "), " - ") != read(t, "tests/vectors/"+name+".legs") { // which has no legs file
			t.Errorf("%s: the legs differ", name)
		}
		if row := fmt.Sprintf("%s.jsonl` | `%x`", name, state.Root()); !strings.Contains(read(t, "docs/reference/state-root.md"), row) {
			t.Errorf("the documents lack %s", row)
		}
	}
}
