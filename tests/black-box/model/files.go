package model

import (
	"bytes"
	"fmt"
	"strconv"
)

func sideText(account uint64) string {
	if account == Nobody {
		return "-"
	}
	return strconv.FormatUint(account, 10)
}

// Replay executes a file of transactions. It gives the files of results, legs, balances and what is reserved, by those names.
func (s *State) Replay(transactions []byte) map[string][]byte {
	var results, legs []byte
	seq := 0
	for line := range bytes.Lines(transactions) {
		seq++
		t := Parse(line)
		status, amount := s.Apply(&t)
		results = fmt.Appendln(results, seq, status, amount)
		for _, leg := range s.Legs() {
			legs = fmt.Appendln(legs, seq, leg.Kind, sideText(leg.From), sideText(leg.To), leg.Asset, leg.Amount)
		}
	}
	return map[string][]byte{"results": results, "legs": legs, "balances": s.BalancesFile(), "reserved": s.ReservedFile()}
}
