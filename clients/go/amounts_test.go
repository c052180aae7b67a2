package keelhaul

import (
	"math/big"
	"testing"
)

func TestAmountsAreConvertedExactlyOrRefused(t *testing.T) {
	large := big.NewInt(1<<53 + 1).String()
	for text, want := range map[string]uint64{"12.50": 1250, "0.290": 29, "010": 1000, " 7\n": 700, large: (1<<53 + 1) * 100} {
		if got, err := MinorUnits(text, 2); got != want || err != nil {
			t.Errorf("%q gave %d, %v", text, got, err)
		}
	}
	for _, text := range []string{"", "0.001", "-1", "1,50", "0x10", "1/2", "1e999999999", "92233720368547758.08"} {
		if got, err := MinorUnits(text, 2); err == nil {
			t.Errorf("%q gave %d", text, got)
		}
	}
}
