package main

// The headers on the base ledger, parsed as docs/reference/ledger-entries.md says.

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"time"

	"github.com/zeebo/blake3"
)

// finalHeaders reads the final entries, and waits up to five minutes for one that covers the log's end.
func finalHeaders(last uint64) (headers []Header) {
	type page struct {
		Head  struct{ Finalized struct{ Height uint64 } }
		Reply struct {
			Entries []struct {
				Height  uint64
				Author  string
				Payload []byte
			}
		}
	}
	public := newCaller("")
	for next, start := uint64(1), time.Now(); time.Since(start) < 5*time.Minute; {
		got, before := insist[page](public, cluster.Ledgers, 0, fmt.Sprint("/v1/entries?limit=8&from=", next), nil), next
		for _, entry := range got.Reply.Entries {
			if entry.Height == next && next <= got.Head.Finalized.Height {
				if next++; entry.Author == "venue" {
					headers = append(headers, parseHeaders(entry.Payload)...)
				}
			}
		}
		if next == before {
			if len(headers) > 0 && headers[len(headers)-1].Last >= last {
				break
			}
			time.Sleep(time.Second)
		}
	}
	return headers
}

func parseHeaders(payload []byte) (headers []Header) {
	rest := bytes.NewBuffer(payload[len("KEEL"):])
	number := func() uint64 { return must(binary.ReadUvarint(rest)) }
	hash := func() string { return hex.EncodeToString(rest.Next(32)) }
	add := func(h Header) {
		encoded := binary.AppendUvarint(binary.AppendUvarint(binary.AppendUvarint(nil, h.Number), h.First), h.Last)
		sum := blake3.Sum256(append(encoded, must(hex.DecodeString(h.Parent+h.PreviousRoot+h.Root+hash()+hash()))...))
		h.Hash = hex.EncodeToString(sum[:])
		headers = append(headers, h)
	}
	// A signed entry goes on with its signature, its generation and its kind. Only kind 0 has headers.
	if number() == 3 {
		if rest.Next(64 + 16); number() != 0 {
			return nil
		}
	}
	if number() == 0 {
		return nil
	}
	add(Header{Number: number(), First: number(), Last: number(), Parent: hash(), PreviousRoot: hash(), Root: hash()})
	for range number() {
		h := headers[len(headers)-1]
		add(Header{Number: h.Number + 1, First: h.Last + 1, Last: h.Last + number(), Parent: h.Hash, PreviousRoot: h.Root, Root: hash()})
	}
	return headers
}
