package main

// The records of accounts and assets, which show the parts of the state that are not balances.

import (
	"cmp"
	"fmt"
	"math/rand/v2"

	"keelhaul/independent-check/model"
)

// whole reads an amount that may be left out.
func whole(n string) string { return cmp.Or(n, "0") }

func (r *run) readAccount() {
	d := r.dealer()
	broker := d.broker()
	look := Look{Account: d.client(broker)}
	var answer struct {
		Seq           uint64 `json:",string"`
		Broker, Class uint32
		Frozen        bool
		Balances      map[uint32]string
		Authorities   []struct {
			Broker      uint32
			BandBps     uint32 `json:"band_bps"`
			Limit, Used string
		}
	}
	look.Call = r.ask(r.anyGateway(), broker*rand.Uint32N(2), fmt.Sprint("/v1/accounts/", look.Account), nil, &answer)
	look.Seq, look.Text = answer.Seq, fmt.Sprint(answer.Broker, answer.Class, answer.Frozen, holdingsIn(answer.Balances))
	for _, a := range answer.Authorities {
		look.Text += fmt.Sprintf("; %d %d %s %s", a.Broker, a.BandBps, cmp.Or(a.Limit, "none"), whole(a.Used))
	}
	keep(r, &r.record.Looks, look)
}

func (r *run) readAssets() { r.readAssetsAs(r.anyGateway(), rand.Uint32N(brokers+1)) }

func (r *run) readAssetsAs(gateway int, broker uint32) {
	var answer struct {
		Seq    uint64 `json:",string"`
		Assets []struct {
			Asset, Rule          uint32
			Symbol               string
			Supply, Price, Param string
		}
	}
	look := Look{Call: r.ask(gateway, broker, "/v1/assets", nil, &answer)}
	look.Seq = answer.Seq
	for _, a := range answer.Assets {
		look.Text += fmt.Sprintf("%d %s %s %s %d %s; ", a.Asset, a.Symbol, whole(a.Supply), whole(a.Price), a.Rule, whole(a.Param))
	}
	keep(r, &r.record.Looks, look)
}

func (c *checker) compareLook(look *Look, state *model.State) {
	due := state.DescribeAssets()
	if look.Account != 0 {
		due = state.DescribeAccount(look.Account)
	}
	c.hold("4 the record of an account, or of the assets, is the model's at its seq", look.Text == due, "account %d at %d: %s, not %s", look.Account, look.Seq, look.Text, due)
}
