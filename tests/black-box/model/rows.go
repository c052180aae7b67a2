package model

// docs/reference/state-root.md#keyed-rows. The rows are made anew from the state for each root.

import (
	"cmp"
	"math/big"
	"slices"

	"github.com/zeebo/blake3"
)

const tables, rowBucketMax = 11, 16

type row struct {
	owner uint32
	major uint64
	minor uint32
	value []byte
}

func (r row) key() *big.Int {
	key := exactly(uint64(r.owner))
	key.Lsh(key, 64).Or(key, exactly(r.major))
	return key.Lsh(key, 32).Or(key, exactly(uint64(r.minor)))
}

func appendKey(out []byte, key *big.Int) []byte {
	bytes := key.FillBytes(make([]byte, 16))
	slices.Reverse(bytes)
	return append(out, bytes...)
}

// rowTree needs them sorted.
func rowTree(rows []row) []byte {
	if len(rows) <= rowBucketMax {
		out := []byte{0}
		for _, r := range rows {
			out = append(append(appendKey(out, r.key()), byte(len(r.value))), r.value...)
		}
		return out
	}
	pivot := rows[len(rows)-1].key()
	lowerBits := uint(new(big.Int).Xor(rows[0].key(), pivot).BitLen() - 1)
	pivot.Lsh(pivot.Rsh(pivot, lowerBits), lowerBits)
	split, _ := slices.BinarySearchFunc(rows, pivot, func(r row, pivot *big.Int) int { return r.key().Cmp(pivot) })
	return appendHash(appendHash(appendKey([]byte{1}, pivot), rowTree(rows[:split])), rowTree(rows[split:]))
}

func appendSums(out []byte, orders map[uint32]order) []byte {
	var all order
	for _, o := range orders {
		all.cash, all.units = all.cash+o.cash, all.units+o.units
	}
	return numbers(out, uint64(len(orders)), all.cash, all.units)
}

func (a *asset) lifecycle() []byte {
	out := append(optional(numbers(nil, a.CouponHundredths), a.FirstCoupon), flag(a.isHalted), flag(a.isForward))
	if out = append(optional(out, a.recordDate), flag(a.hasEvent())); a.hasEvent() {
		out = numbers(out, a.event.number, a.event.rate, a.event.retirePpm, a.event.unpaid, a.event.pot)
	}
	if out = append(appendSums(numbers(out, a.openCycle), a.openOrders), flag(a.cycle.exists)); a.cycle.exists {
		out = appendSums(out, a.cycle.orders)
	}
	if out = append(out, flag(a.isStruck())); a.isStruck() {
		out = numbers(out, a.cycle.price, a.cycle.fillPpm, a.cycle.pot)
	}
	return out
}

func (a *asset) eachRow(add func(table int, r row)) {
	id := a.Asset
	for account, quantity := range a.event.saved {
		add(3, row{account, uint64(id), 0, numbers(nil, quantity)})
	}
	for later, orders := range []map[uint32]order{a.openOrders, a.cycle.orders} {
		for account, o := range orders {
			add(4, row{account, uint64(id), a.openCycle ^ uint32(later), numbers(nil, o.cash, o.units, uint64(o.by))})
		}
	}
	if value := a.lifecycle(); slices.Max(value) > 0 {
		add(5, row{id, 0, 0, value})
	}
	for _, r := range a.paid {
		add(6, row{id, r.event, r.last, numbers(nil, r.first)})
	}
	if a.hasEvent() && a.event.per != usualPer {
		add(9, row{id, 0, 0, numbers(nil, a.event.per)})
	}
}

func (s *State) eachRow(add func(table int, r row)) {
	for b, amount := range s.reserved {
		if amount > 0 {
			add(0, row{b.account, uint64(b.asset), 0, numbers(nil, amount)})
		}
	}
	for key, r := range s.reservations {
		add(1, row{key.account, key.ref, 0, numbers(optional(numbers(numbers(nil, r.to, r.asset), r.left), r.until), r.by)})
	}
	for key, it := range s.instructions {
		value := numbers(nil, uint64(it.asset), it.quantity, it.cash, uint64(it.date))
		if value = numbers(append(value, flag(it.partial), byte(it.agreed), byte(it.holding), byte(it.canceled)), it.by); it.number > 0 {
			value = numbers(value, it.number)
		}
		add(2, row{key.seller, key.ref, key.buyer, value})
	}
	for _, a := range s.assets {
		a.eachRow(add)
	}
	for id, next := range s.nextEvents {
		add(7, row{0, uint64(id), 0, numbers(nil, next)})
	}
	openItems := map[uint32][2]uint64{}
	for broker, count := range s.open {
		openItems[broker] = [2]uint64{firstOpenLimit, count * uint64(flag(broker != 0))}
	}
	for broker, limit := range s.openLimits {
		openItems[broker] = [2]uint64{limit, openItems[broker][1]}
	}
	for broker, items := range openItems {
		if items != [2]uint64{firstOpenLimit, 0} {
			add(8, row{broker, 0, 0, numbers(nil, items[:]...)})
		}
	}
	if s.matches > 0 {
		add(10, row{0, 0, 0, numbers(nil, s.matches)})
	}
}

// rowsTop is all zeros if there are none.
func (s *State) rowsTop() Hash {
	var rows [partitions][tables][]row
	s.eachRow(func(table int, r row) {
		rows[partitionOf(r.owner)][table] = append(rows[partitionOf(r.owner)][table], r)
	})
	return topOfPartitions(func(partition int) Hash {
		var text []byte
		for table, own := range rows[partition] {
			if len(own) > 0 {
				slices.SortFunc(own, func(a, b row) int {
					return cmp.Or(cmp.Compare(a.owner, b.owner), cmp.Compare(a.major, b.major), cmp.Compare(a.minor, b.minor))
				})
				text = appendHash(append(text, byte(table)), rowTree(own))
			}
		}
		if text == nil {
			return Hash{}
		}
		return blake3.Sum256(text)
	})
}
