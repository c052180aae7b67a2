package main

// The bytes of docs/reference/ledger-entries.md, and the entry hash of docs/auditors/base-ledger.md.

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"slices"

	"github.com/zeebo/blake3"

	"keelhaul/independent-check/model"
)

func (e *LedgerEntry) hash() model.Hash {
	parent, _ := hex.DecodeString(e.Parent)
	author := map[string]byte{"venue": 0, "public": 2}[e.Author]
	text := append(append(binary.LittleEndian.AppendUint64(nil, e.Height), parent...), author)
	return blake3.Sum256(append(text, e.Payload...))
}

func hexOf(hash model.Hash) string { return hex.EncodeToString(hash[:]) }

type header struct {
	number, first, last                              uint64
	parent, previousRoot, root, transactions, result model.Hash
}

func (h *header) hash() model.Hash {
	text := binary.AppendUvarint(binary.AppendUvarint(binary.AppendUvarint(nil, h.number), h.first), h.last)
	for _, part := range []model.Hash{h.parent, h.previousRoot, h.root, h.transactions, h.result} {
		text = append(text, part[:]...)
	}
	return blake3.Sum256(text)
}

type boundary struct{ batch, seq uint64 }

type cursor struct{ offset, crc uint64 }

type mark struct {
	anchored           boundary
	headerHash         model.Hash
	published, segment boundary
	segmentStart, end  cursor
}

// A posting is one of the venue's entries.
type posting struct {
	signed bool
	// They differ only in a succession.
	generation, previous string
	cut                  boundary
	headers              []header
	mark                 mark
	body                 []byte
}

type scanner struct {
	rest   []byte
	broken bool
}

func (s *scanner) number() uint64 {
	value, length := binary.Uvarint(s.rest)
	if length <= 0 {
		s.broken = true
		return 0
	}
	s.rest = s.rest[length:]
	return value
}

func (s *scanner) hash() (hash model.Hash) {
	length := copy(hash[:], s.rest)
	s.rest, s.broken = s.rest[length:], s.broken || length < len(hash)
	return hash
}

// frameLength reads what precedes a frame's block.
func (s *scanner) frameLength() uint64 {
	s.rest = bytes.TrimPrefix(s.rest, []byte{0}) // marks a piece of an annex
	return s.number() / 2
}

func (s *scanner) boundary() boundary { return boundary{s.number(), s.number()} }

func (s *scanner) cursor() cursor { return cursor{s.number(), s.number()} }

var signedMagic = []byte("KEEL\x03")

const contentsOffset = 5 + ed25519.SignatureSize

func (e *LedgerEntry) signedMessage() []byte {
	parent, _ := hex.DecodeString(e.Parent)
	return slices.Concat(signedMagic, parent, e.Payload[contentsOffset:])
}

func (e *LedgerEntry) isSignedBy(key string) bool {
	public, _ := hex.DecodeString(key)
	return len(public) == ed25519.PublicKeySize && ed25519.Verify(public, e.signedMessage(), e.Payload[len(signedMagic):contentsOffset])
}

// hasSigned tries each key that is in force in the entry's slot.
func (k *PublishedKey) hasSigned(entry *LedgerEntry) bool {
	const overlapSlots = 8
	key := k.Key
	for _, next := range k.Later {
		if entry.Slot <= next.Slot || entry.Slot <= next.Slot+overlapSlots && entry.isSignedBy(key) {
			break
		}
		key = next.Key
	}
	return entry.isSignedBy(key)
}

// firstSigningSeed is that of the archives' key until a rotation.
func firstSigningSeed(storeKey string) string {
	secret, _ := hex.DecodeString(storeKey)
	return hexOf(sha256.Sum256(append([]byte("keelhaul ledger signing key"), secret...)))
}

// signedAnew gives the payload with the signature that archives with this seed would give it.
func (e *LedgerEntry) signedAnew(signingSeed string) []byte {
	seed, _ := hex.DecodeString(signingSeed)
	return slices.Concat(signedMagic, ed25519.Sign(ed25519.NewKeyFromSeed(seed), e.signedMessage()), e.Payload[contentsOffset:])
}

func parsePosting(payload []byte) (p posting, err error) {
	rest, ours := bytes.CutPrefix(payload, []byte("KEEL\x02"))
	p.signed = bytes.HasPrefix(payload, signedMagic)
	s := scanner{rest, !ours && !p.signed}
	if p.signed {
		s.take(contentsOffset)
		p.generation = string(s.take(16))
		p.previous = p.generation
		if kind := s.number(); kind != 0 {
			p.previous, p.cut = string(s.take(16)), s.boundary()
			s.broken = s.broken || kind != 1
		}
	}
	if s.number() == 1 {
		h := header{s.number(), s.number(), s.number(), s.hash(), s.hash(), s.hash(), s.hash(), s.hash()}
		p.headers = append(p.headers, h)
		for successors := s.number(); successors > 0 && !s.broken; successors-- {
			h = header{h.number + 1, h.last + 1, h.last + s.number(), h.hash(), h.root, s.hash(), s.hash(), s.hash()}
			p.headers = append(p.headers, h)
		}
	}
	p.mark = mark{s.boundary(), s.hash(), s.boundary(), s.boundary(), s.cursor(), s.cursor()}
	p.body = s.rest
	if s.broken {
		return p, errors.New("it does not have the documented form")
	}
	return p, nil
}
