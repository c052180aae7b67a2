package model

import _ "embed"

// The model knows what two modules mean, and needs no engine for them.
var (
	//go:embed rules/churn.base64
	Churn string
	//go:embed rules/stress-charge.base64
	StressCharge string
)

const multiplier, increment = 6364136223846793005, 1442695040888963407

func (s *State) runRule(a *asset, p *plan) (result int64, trapped bool) {
	// The model counts no instructions. Its traffic gives a rule either ample room, or too little for its own bytes.
	if a.costMax() < uint64(len(s.rules[a.Rule])/2) {
		return 0, true
	}
	switch s.rules[a.Rule] {
	case Churn:
		return s.churn(a, p)
	case StressCharge:
		return s.stressCharge(a, p), false
	}
	return s.runModule(a, p)
}

// churn is rules/churn.wat.
func (s *State) churn(a *asset, p *plan) (int64, bool) {
	var holds uint64
	if s.Balance(p.moved.to, 1) >= 100000 {
		holds = 1
	}
	answers := []uint64{1, p.moved.amount, p.price, s.Balance(p.moved.from, a.Asset), holds,
		uint64(s.accounts.get(p.moved.to).class), a.Price, uint64(s.date)}
	if a.Param%2 == 1 {
		answers = append(answers, s.Balance(1, 1))
	}
	x := p.op
	for _, answer := range answers {
		x = x*1000003 + answer
	}
	// The rounds are one affine map applied many times, so repeated squaring does them all.
	times, plus := uint64(multiplier), uint64(increment)
	for rounds := max(a.Param, 1); rounds > 0; rounds >>= 1 {
		if rounds&1 == 1 {
			x = x*times + plus
		}
		times, plus = times*times, plus*times+plus
	}
	x >>= 33
	return int64(x%41) - 1, x%53 == 0
}

// stressCharge is the repository's rules/stress-charge.wat.
func (s *State) stressCharge(a *asset, p *plan) int64 {
	class, quantity, limit := s.accounts.get(p.moved.to).class, p.moved.amount, uint64(1e17)
	if class == 0 {
		limit = 1e11
	}
	if class == 255 || quantity > limit || s.Balance(p.moved.to, a.Asset) > limit-quantity {
		return -1
	}
	periods := uint64(s.couponsLeft(a))
	if p.op != 2 || periods == 0 || a.Param == 0 {
		return 0
	}
	key := lossKey{uint64(a.CouponBps) * 25600 / uint64(a.Frequency), periods, p.price << 8, uint64(s.date), a.Param}
	loss, known := s.losses[key]
	if !known {
		loss = key.worstLoss()
		s.losses[key] = loss
	}
	return int64(quantity / 1000 * loss / million)
}

// A lossKey is all that the dear part of stressCharge depends on.
type lossKey struct{ coupon, periods, price, date, scenarios uint64 }

func (k lossKey) presentValue(yield, tilt uint64) uint64 {
	value := uint64(256000000)
	for period := k.periods; period > 0; period-- {
		value = (value + k.coupon) * 1e9 / (1e9 + yield + tilt*period)
	}
	return value
}

func (k lossKey) worstLoss() uint64 {
	var yield uint64
	for step := uint64(67108864); step >= 8; step >>= 1 {
		if k.presentValue(yield+step, 0) >= k.price {
			yield += step
		}
	}
	worst, draw := k.price, k.date
	for range k.scenarios {
		draw = draw*multiplier + increment
		worst = min(worst, k.presentValue(yield+uint64(int64(draw)>>41), uint64(int64(draw<<23)>>47)))
	}
	return (k.price - worst) >> 8
}
