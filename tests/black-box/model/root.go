package model

import (
	"encoding/base64"
	"encoding/binary"
	"maps"
	"math/bits"
	"slices"

	"github.com/zeebo/blake3"
)

// Hash is 32 bytes of BLAKE3.
type Hash = [32]byte

const levels, bucketMax = 16, 32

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

// accountsTop hashes again only the paths above accounts that changed.
func (s *State) accountsTop() Hash {
	nodes := s.dirty
	for i, id := range nodes {
		nodes[i] = (id>>4)%256<<24 + (id>>12)*16 + id%16
		s.tree[0][nodes[i]] = s.accounts.get(id).leaf()
		s.accounts.get(id).dirty = false
	}
	slices.Sort(nodes)
	for level := 1; level <= levels; level++ {
		for i := range nodes {
			nodes[i] /= 4
		}
		nodes = slices.Compact(nodes)
		for _, node := range nodes {
			var children [128]byte
			for i := range uint32(4) {
				child := s.tree[level-1][4*node+i]
				copy(children[32*i:], child[:])
			}
			s.tree[level][node] = blake3.Sum256(children[:])
		}
	}
	s.dirty = s.dirty[:0]
	return s.tree[levels][0]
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
	top := s.accountsTop()
	return blake3.Sum256(appendHash(top[:], catalog))
}
