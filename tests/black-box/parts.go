package main

// Queries for a part of an account, as docs/brokers/reading.md#balances describes them.

import (
	"encoding/json"
	"slices"

	"keelhaul/independent-check/model"
)

// A Part is one POST /v1/query for one account, with `limit`, `after_asset` and perhaps `assets`.
type Part struct {
	Call
	Account, After, Next uint32 // no asset has the id 0
	Assets               []uint32
	Limit                int
	MinSeq, Seq          uint64
	Holdings             []model.Holding
}

// readInPages goes through one account. The market maker's holds every asset.
func (r *run) readInPages() {
	d := r.dealer()
	p := Part{Account: [...]uint32{marketMaker, d.client(d.broker())}[d.IntN(2)], Limit: 1 + d.IntN(16), MinSeq: r.acknowledged.Load()}
	for range d.IntN(2) * d.IntN(30) {
		p.Assets = append(p.Assets, 1+d.Uint32N(assetsEnd+10))
	}
	for {
		request := map[string]any{"accounts": []uint32{p.Account}, "min_seq": p.MinSeq, "after_asset": p.After, "limit": p.Limit}
		if p.Assets != nil {
			request["assets"] = p.Assets
		}
		body, _ := json.Marshal(request)
		var answer struct {
			Seq      uint64 `json:",string"`
			Accounts [1]struct {
				Next     uint32
				Balances map[uint32]string
			}
		}
		p.Call = r.ask(r.anyGateway(), 0, "/v1/query", body, &answer)
		p.Seq, p.Next, p.Holdings = answer.Seq, answer.Accounts[0].Next, holdingsIn(answer.Accounts[0].Balances)
		if keep(r, &r.record.Parts, p); p.Next <= p.After {
			return
		}
		p.After, p.MinSeq = p.Next, p.Seq
	}
}

func (c *checker) comparePart(p *Part, state *model.State) {
	due := slices.DeleteFunc(slices.Clone(state.Holdings(p.Account)), func(h model.Holding) bool {
		return h.Asset <= p.After || len(p.Assets) > 0 && !slices.Contains(p.Assets, h.Asset)
	})
	var next uint32
	if len(due) > p.Limit {
		due, next = due[:p.Limit], due[p.Limit-1].Asset
	}
	c.hold("4 a page of an account is that part of the state at its seq, and has `next` only if more follows",
		p.Seq >= p.MinSeq && slices.Equal(p.Holdings, due) && p.Next == next, "%+v, not %v and %d", p, due, next)
}
