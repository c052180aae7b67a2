package model

import (
	"fmt"
	"strings"
	"testing"
)

func TestTheModelGivesTheFilesAndRootsOfTheLaterLevelsVectors(t *testing.T) {
	all := []string{"results", "legs", "balances", "reserved"}
	for name, kinds := range map[string][]string{"level-2": all, "level-4": all, "level-2-long-coupon": {"results"}} {
		state := Genesis()
		files := state.Replay([]byte(read(t, "tests/vectors/"+name+".jsonl")))
		for _, kind := range kinds {
			if string(files[kind]) != read(t, "tests/vectors/"+name+"."+kind) {
				t.Errorf("%s.%s differs from the model's:\n%s", name, kind, files[kind])
			}
		}
		if row := fmt.Sprintf("%s.jsonl` | `%x`", name, state.Root()); len(kinds) > 1 && !strings.Contains(read(t, "docs/reference/state-root.md"), row) {
			t.Errorf("the documents lack %s", row)
		}
	}
}

func TestATaggedFieldIsEncodedAsInTheDocumentsExample(t *testing.T) {
	declare := Parse([]byte(`{"op": "declare", "asset": 7, "rate": 3, "extra": true}`))
	if bytes := fmt.Sprintf("`% x`", declare.AppendCanonical(nil)[1:]); !strings.Contains(read(t, "docs/reference/encodings.md"), bytes) {
		t.Errorf("the documents lack %s", bytes)
	}
}

func TestACloneAndItsOriginalDoNotSeeEachOthersChanges(t *testing.T) {
	lines := strings.SplitAfter(read(t, "tests/vectors/level-4.jsonl"), "\n")
	for cut := range lines {
		state := Genesis()
		state.Replay([]byte(strings.Join(lines[:cut], "")))
		clone := state.Clone()
		for _, each := range []*State{state, clone} {
			if files := each.Replay([]byte(strings.Join(lines[cut:], ""))); string(files["balances"]) != read(t, "tests/vectors/level-4.balances") {
				t.Fatalf("cut before line %d, the balances are\n%s", cut+1, files["balances"])
			}
		}
	}
}
