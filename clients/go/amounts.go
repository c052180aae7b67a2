package keelhaul

import (
	"fmt"
	"math/big"
	"regexp"
)

// big.Rat would also take "0x10" and "1/2", and an exponent that fills the memory.
var decimalNumber = regexp.MustCompile(`^[0-9]+(\.[0-9]+)?$`)

// MinorUnits gives an amount in its asset's smallest unit, which is what the venue counts: "12.50" with 2 decimals is
// 1250. It never rounds. For a [big.Int], a json.Number or a decimal type, pass its String.
func MinorUnits(amount string, decimals uint8) (uint64, error) {
	if amount = trimmed(amount); !decimalNumber.MatchString(amount) {
		return 0, fmt.Errorf("keelhaul: %q is not an amount such as 1234.50", amount)
	}
	units, _ := new(big.Rat).SetString(fmt.Sprintf("%se%d", amount, decimals))
	if units == nil || !units.IsInt() || !units.Num().IsInt64() {
		return 0, fmt.Errorf("keelhaul: %s is too large, or has more than %d decimals", amount, decimals)
	}
	return units.Num().Uint64(), nil
}
