package main

// A proof's bytes, read by docs/reference/encodings.md and hashed upwards by docs/reference/state-root.md.

import (
	"encoding/binary"
	"encoding/hex"
	"slices"

	"github.com/zeebo/blake3"

	"keelhaul/independent-check/model"
)

var little = binary.LittleEndian

func (s *scanner) take(length int) []byte {
	taken := make([]byte, length)
	s.broken = s.broken || len(s.rest) < length
	s.rest = s.rest[copy(taken, s.rest):]
	return taken
}

func hashOf(parts ...[]byte) []byte {
	hash := blake3.Sum256(slices.Concat(parts...))
	return hash[:]
}

// leaf gives the hash of a proof's account, and its amount of the asset.
func (s *scanner) leaf(asset uint64) (hash []byte, amount uint64) {
	if s.number() == 0 {
		return make([]byte, 32), 0
	}
	record := append(little.AppendUint16(nil, uint16(s.number())), s.take(3)...)
	if record[4] == 1 {
		record = append(record, s.take(32)...)
	}
	list := []byte{0}
	for n := s.number(); n > 0 && !s.broken; n-- {
		key, value := s.number(), s.number()
		if list = little.AppendUint64(little.AppendUint32(list, uint32(key)), value); key == asset {
			amount = value
		}
	}
	for n := s.number(); n > 0 && !s.broken; n-- {
		pivot, below, rest := s.number(), hashOf(list), s.take(32)
		if asset >= pivot {
			below, rest = rest, below
		}
		list = slices.Concat(little.AppendUint32([]byte{1}, uint32(pivot)), below, rest)
	}
	return hashOf(record, list), amount
}

func (p *Proof) leadsTo(root model.Hash) bool {
	text, err := hex.DecodeString(p.Proof)
	s := scanner{text, err != nil}
	account, asset := s.number(), s.number()
	node, amount := s.leaf(asset)
	place := (account>>4)%256<<24 + (account>>12)*16 + account%16
	for range 16 {
		children := slices.Insert(s.take(3*32), 32*int(place%4), node...)
		if place /= 4; slices.Max(children) > 0 {
			node = hashOf(children)
		}
	}
	reached := model.Hash(hashOf(node, s.take(32)))
	return reached == root && !s.broken && len(s.rest) == 0 && account == uint64(p.Account) && asset == uint64(p.Asset) && amount == p.Amount
}
