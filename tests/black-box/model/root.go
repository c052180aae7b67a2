package model

import (
	"cmp"
	"encoding/base64"
	"encoding/binary"
	"maps"
	"math/bits"
	"slices"

	"github.com/zeebo/blake3"
)

// Hash is 32 bytes of BLAKE3.
type Hash = [32]byte

const partitions, partitionLevels, bucketMax = 256, 12, 32

var little = binary.LittleEndian

func appendHash(out, of []byte) []byte {
	hash := blake3.Sum256(of)
	return append(out, hash[:]...)
}

// appendList encodes a list with sorted keys.
func appendList(out []byte, keys []uint32, appendValue func([]byte, uint32) []byte) []byte {
	if len(keys) <= bucketMax {
		out = append(out, 0)
		for _, key := range keys {
			out = appendValue(little.AppendUint32(out, key), key)
		}
		return out
	}
	last := keys[len(keys)-1]
	lowerBits := bits.Len32(keys[0]^last) - 1
	pivot := last >> lowerBits << lowerBits
	split, _ := slices.BinarySearch(keys, pivot)
	out = little.AppendUint32(append(out, 1), pivot)
	out = appendHash(out, appendList(nil, keys[:split], appendValue))
	return appendHash(out, appendList(nil, keys[split:], appendValue))
}

func (a *account) leaf() Hash {
	out := append(little.AppendUint16(make([]byte, 0, 160), uint16(a.broker)), byte(a.class), 0, 0)
	if a.frozen {
		out[3] = 1
	}
	if len(a.authorities) > 0 {
		var brokers []byte
		for _, each := range a.authorities {
			brokers = little.AppendUint16(little.AppendUint16(brokers, uint16(each.broker)), uint16(each.bandBps))
			if brokers = append(brokers, flag(each.limit != nil)); each.limit != nil {
				brokers = little.AppendUint64(little.AppendUint32(little.AppendUint64(brokers, *each.limit), uint32(each.usedOn)), each.used)
			}
		}
		out[4] = 1
		out = appendHash(out, brokers)
	}
	keys := make([]uint32, len(a.holdings))
	for i, holding := range a.holdings {
		keys[i] = holding.Asset
	}
	return blake3.Sum256(appendList(out, keys, func(out []byte, asset uint32) []byte {
		i, _ := find(a.holdings, asset)
		return little.AppendUint64(out, a.holdings[i].Amount)
	}))
}

func partitionOf(id uint32) uint32 { return id >> 4 % partitions }

func node(children [4]Hash) Hash {
	if children == [4]Hash{} {
		return Hash{}
	}
	var text [128]byte
	for i, child := range children {
		copy(text[32*i:], child[:])
	}
	return blake3.Sum256(text[:])
}

func topOfPartitions(hashOf func(partition int) Hash) Hash {
	nodes := make([]Hash, partitions)
	sideBySide(partitions, func(partition int) { nodes[partition] = hashOf(partition) })
	for ; len(nodes) > 1; nodes = nodes[:len(nodes)/4] {
		for i := range len(nodes) / 4 {
			nodes[i] = node([4]Hash(nodes[4*i:]))
		}
	}
	return nodes[0]
}

// A partitionTree has the children of each node, and the accounts that changed since they were hashed.
type partitionTree struct {
	children [partitionLevels + 1]map[uint32]*[4]Hash
	changed  []uint32
}

func (p *partitionTree) childrenOf(level int, parent uint32) *[4]Hash {
	if p.children[level] == nil {
		p.children[level] = map[uint32]*[4]Hash{}
	}
	if p.children[level][parent] == nil {
		p.children[level][parent] = &[4]Hash{}
	}
	return p.children[level][parent]
}

// top hashes again only the paths above accounts that changed.
func (p *partitionTree) top(all *accounts) Hash {
	places := p.changed
	for i, id := range places {
		places[i] = id>>12*16 + id%16
		p.childrenOf(0, places[i]/4)[places[i]%4] = all.get(id).leaf()
	}
	slices.Sort(places)
	for level := 1; level <= partitionLevels; level++ {
		for i := range places {
			places[i] /= 4
		}
		places = slices.Compact(places)
		for _, place := range places {
			p.childrenOf(level, place/4)[place%4] = node(*p.childrenOf(level-1, place))
		}
	}
	p.changed = p.changed[:0]
	return p.childrenOf(partitionLevels, 0)[0]
}

func (s *State) appendAsset(out []byte, id uint32) []byte {
	a := s.assets[id]
	b := little.AppendUint64(little.AppendUint32(little.AppendUint64(nil, a.supply), a.Rule), a.Param)
	b = little.AppendUint64(little.AppendUint32(b, uint32(a.costMax())), a.chargeMax())
	b = append(append(b, byte(len(a.Symbol))), a.Symbol...)
	if a.Kind != "cash" {
		b = little.AppendUint64(little.AppendUint32(little.AppendUint32(b, a.Cash), a.Issuer), a.Price)
		b = little.AppendUint16(little.AppendUint16(b, uint16(a.BandBps)), uint16(a.FeeBps))
	}
	if a.Kind == "bond" {
		b = little.AppendUint32(append(little.AppendUint16(b, uint16(a.CouponBps)), byte(a.Frequency)), uint32(a.Maturity))
		if b = append(b, flag(a.EndOfMonth), flag(a.DayCount == thirty360)); a.Dated != nil {
			b = little.AppendUint32(b, uint32(*a.Dated))
		}
	}
	if a.Decimals != nil || a.tolerance > 0 || a.isTracked {
		b = little.AppendUint64(append(b, flag(a.Decimals != nil), byte(*cmp.Or(a.Decimals, new(uint32)))), a.tolerance)
	}
	if a.isTracked {
		b = little.AppendUint32(append(little.AppendUint32(b, uint32(a.firstDue)), flag(a.due != nil)), uint32(*cmp.Or(a.due, new(int64))))
	}
	return appendHash(out, b)
}

func (s *State) appendRule(out []byte, id uint32) []byte {
	module, _ := base64.StdEncoding.DecodeString(s.rules[id])
	return appendHash(out, module)
}

// Root is the state root.
func (s *State) Root() Hash {
	catalog := little.AppendUint16(little.AppendUint32(nil, uint32(s.date)), uint16(s.dateLimit))
	catalog = appendHash(catalog, appendList(nil, slices.Sorted(maps.Keys(s.assets)), s.appendAsset))
	catalog = appendHash(catalog, appendList(nil, slices.Sorted(maps.Keys(s.rules)), s.appendRule))
	if s.level > 1 {
		catalog = little.AppendUint16(catalog, uint16(s.level))
	}
	if s.isClosed {
		catalog = append(catalog, 1)
	}
	if rows := s.rowsTop(); rows != (Hash{}) {
		catalog = append(appendHash(nil, catalog), rows[:]...)
	}
	top := topOfPartitions(func(partition int) Hash { return s.trees[partition].top(&s.accounts) })
	s.era = eras.Add(1)
	return blake3.Sum256(appendHash(top[:], catalog))
}
