package main

// The records of accounts and assets, which show the parts of the state that are not balances.

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"strings"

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

// bondTerms are the fields of a listing that fix its payment dates.
type bondTerms struct {
	Kind       string `json:"kind"`
	CouponBps  uint32 `json:"coupon_bps"`
	Frequency  uint32 `json:"frequency"`
	Maturity   string `json:"maturity"`
	EndOfMonth bool   `json:"end_of_month"`
	Dated      string `json:"dated,omitempty"`
}

type assetRecord struct {
	bondTerms
	Asset, Rule                     uint32
	Symbol, Due                     string
	Supply, Price, Param, Tolerance string
	RecordDate                      string `json:"record_date"`
	Suspended, Paying, Tracked      bool
	Decimals                        json.Number
}

func (r *run) readAssets() { r.readAssetsAs(r.anyGateway(), rand.Uint32N(brokers+1)) }

func (r *run) readAssetsAs(gateway int, broker uint32) {
	var answer struct {
		Seq    uint64 `json:",string"`
		Assets []assetRecord
	}
	look := Look{Call: r.ask(gateway, broker, "/v1/assets", nil, &answer)}
	look.Seq = answer.Seq
	for _, a := range answer.Assets {
		look.Text += fmt.Sprintf("%d %s %s %s %d %s", a.Asset, a.Symbol, whole(a.Supply), whole(a.Price), a.Rule, whole(a.Param))
		look.Text += fmt.Sprintf(" %t %t %t %s %s %s; ", a.Suspended, a.Paying, a.Tracked, a.Due, a.Decimals, whole(a.Tolerance))
	}
	keep(r, &r.record.Looks, look)
}

func (c *checker) compareLook(look *Look, state *model.State) {
	due := state.DescribeAssets()
	if look.Account != 0 {
		due = state.DescribeAccount(look.Account)
	}
	same := 0
	for same < min(len(due), len(look.Text)) && due[same] == look.Text[same] {
		same++
	}
	same = strings.LastIndex(due[:same], ";") + 1
	c.hold("4 the record of an account, or of the assets, is the model's at its seq", look.Text == due, "account %d at %d: %.200s, not %.200s", look.Account, look.Seq, look.Text[same:], due[same:])
}
