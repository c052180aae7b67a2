package model

import (
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"testing"
)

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
		var legs strings.Builder
		for i := 0; lines.More(); i++ {
			var line json.RawMessage
			if err := lines.Decode(&line); err != nil {
				t.Fatal(err)
			}
			tx := Parse(line)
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
