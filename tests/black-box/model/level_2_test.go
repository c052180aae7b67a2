package model

import "testing"

func TestTheModelGivesTheFilesOfLevel2sVectors(t *testing.T) {
	for name, kinds := range map[string][]string{"level-2": {"results", "legs", "balances", "reserved"}, "level-2-long-coupon": {"results"}} {
		files := Genesis().Replay([]byte(read(t, "tests/vectors/"+name+".jsonl")))
		for _, kind := range kinds {
			if string(files[kind]) != read(t, "tests/vectors/"+name+"."+kind) {
				t.Errorf("%s.%s differs from the model's:\n%s", name, kind, files[kind])
			}
		}
	}
}
