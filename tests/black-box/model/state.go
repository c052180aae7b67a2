package model

import (
	"fmt"
	"maps"
	"math"
	"math/bits"
	"slices"
	"sync/atomic"
)

const maxAmount = math.MaxInt64

// Holding is one balance above zero.
type Holding struct {
	Asset  uint32
	Amount uint64
}

type account struct {
	broker, class uint32
	frozen        bool
	era           uint64      // only the state that is in this era may change it
	authorities   []authority // sorted by broker
	holdings      []Holding   // sorted by asset
}

// An authority's used is that of the date usedOn, as docs/reference/state-root.md has it.
type authority struct {
	broker, bandBps uint32
	limit           *uint64
	usedOn          int64
	used            uint64
}

func (a *account) findAuthority(broker uint32) (int, bool) {
	return slices.BinarySearchFunc(a.authorities, broker, func(each authority, broker uint32) int { return int(each.broker) - int(broker) })
}

func (a *authority) usedAt(date int64) uint64 {
	if a.usedOn != date {
		return 0
	}
	return a.used
}

type oldAuthority struct {
	place *authority
	was   authority
}

// An asset is its listing, in which Price and the fields of set_rule are kept current.
type asset struct {
	Tx
	servicing
	tracking
	supply uint64
}

type oldBalance struct {
	account, asset uint32
	amount         uint64
}

// State executes transactions one at a time.
type State struct {
	pending
	date       int64
	dateLimit  uint32
	level      uint32
	accounts   accounts
	assets     map[uint32]*asset
	rules      map[uint32]string // the module, in base64
	undo       []oldBalance
	undoUses   []oldAuthority
	isClosed   bool
	era        uint64
	trees      *[partitions]partitionTree // nil in a clone
	before     map[book]uint64            // as this transaction began
	toldCharge *uint64
	losses     map[lossKey]uint64

	legs         []Leg
	memberEnds   []int // for each member of a group, how many legs there were after it
	failedMember int
}

var eras atomic.Uint64

// Genesis is the state before any transaction.
func Genesis() *State {
	s := &State{pending: nothingPending(), level: 1, accounts: accounts{[]*account{{}}, map[uint32]*account{}}, assets: map[uint32]*asset{},
		rules: map[uint32]string{}, losses: map[lossKey]uint64{}, before: map[book]uint64{}, era: eras.Add(1), trees: &[partitions]partitionTree{}}
	s.touch(0)
	return s
}

// Clone gives a state that has no root. The two share each account until either changes it.
func (s *State) Clone() *State {
	clone := Genesis()
	clone.date, clone.dateLimit, clone.level, clone.isClosed, clone.rules, clone.trees = s.date, s.dateLimit, s.level, s.isClosed, maps.Clone(s.rules), nil
	clone.accounts, clone.era, s.era = accounts{slices.Clone(s.accounts.low), maps.Clone(s.accounts.high)}, eras.Add(1), eras.Add(1)
	for id, a := range s.assets {
		clone.assets[id] = &asset{a.Tx, a.servicing.clone(), a.tracking, a.supply}
	}
	clone.pending = s.pending.clone()
	return clone
}

// touch gives an account that is about to change. Each clone and each root begins an era.
func (s *State) touch(id uint32) *account {
	a := s.accounts.get(id)
	if a.era != s.era {
		a = &account{a.broker, a.class, a.frozen, s.era, slices.Clone(a.authorities), slices.Clone(a.holdings)}
		if s.accounts.put(id, a); s.trees != nil {
			s.trees[partitionOf(id)].changed = append(s.trees[partitionOf(id)].changed, id)
		}
	}
	return a
}

// Holdings lists an account's balances above zero, by asset.
func (s *State) Holdings(id uint32) []Holding {
	if a := s.accounts.get(id); a != nil {
		return a.holdings
	}
	return nil
}

// BalancesFile has a line for each balance above zero, by account and then by asset.
func (s *State) BalancesFile() (text []byte) {
	for id, a := range s.accounts.inOrder() {
		for _, holding := range a.holdings {
			text = fmt.Appendf(text, "%d %d %d\n", id, holding.Asset, holding.Amount)
		}
	}
	return text
}

func find(holdings []Holding, asset uint32) (int, bool) {
	return slices.BinarySearchFunc(holdings, asset, func(h Holding, asset uint32) int { return int(h.Asset) - int(asset) })
}

// Balance is 0 for what does not exist.
func (s *State) Balance(id, asset uint32) uint64 {
	holdings := s.Holdings(id)
	if i, found := find(holdings, asset); found {
		return holdings[i].Amount
	}
	return 0
}

func (s *State) setBalance(id, asset uint32, amount uint64) {
	s.noteBalance(id, asset)
	a := s.touch(id)
	switch i, found := find(a.holdings, asset); {
	case found && amount == 0:
		a.holdings = slices.Delete(a.holdings, i, i+1)
	case found:
		a.holdings[i].Amount = amount
	case amount > 0:
		a.holdings = slices.Insert(a.holdings, i, Holding{asset, amount})
	}
}

// mulDiv is a*b/c, or maxAmount+1 if that is more than maxAmount.
func mulDiv(a, b, c uint64) uint64 {
	high, low := bits.Mul64(a, b)
	if high >= c {
		return maxAmount + 1
	}
	quotient, _ := bits.Div64(high, low, c)
	return min(quotient, maxAmount+1)
}

// Apply executes one well-formed transaction, and gives its result.
func (s *State) Apply(t *Tx) (status string, amount uint64) {
	s.undo, s.undoUses = s.undo[:0], s.undoUses[:0]
	s.legs, s.memberEnds, s.failedMember = s.legs[:0], s.memberEnds[:0], NoMember
	if clear(s.before); s.isStoppedByTheClose(t) {
		return "day_closed", 0
	} else if t.Per > 0 && t.By != 0 {
		return "not_permitted", 0
	}
	switch t.Op {
	case "transfer", "sweep", "trade", "subscribe", "redeem":
		status, amount = s.move(t, t.By)
	case "atomic":
		status = "ok"
		for i := 0; i < len(t.Txs) && status == "ok"; i++ {
			if status, _ = s.move(&t.Txs[i], t.By); status != "ok" {
				s.failedMember = i
			}
			s.memberEnds = append(s.memberEnds, len(s.legs))
		}
	case "set_authority":
		status = s.setAuthority(t)
	default:
		if operation := laterMeanings[t.Op]; operation != nil {
			status, amount = operation(s, t)
		} else {
			status = s.administer(t)
		}
	}
	if status == "ok" {
		if len(s.before) > 0 && t.Op != "pay_holders" {
			s.saveEntitlements()
		}
		return status, amount
	}
	s.legs = s.legs[:0]
	for _, old := range slices.Backward(s.undo) {
		s.setBalance(old.account, old.asset, old.amount)
	}
	for _, old := range slices.Backward(s.undoUses) {
		*old.place = old.was
	}
	return status, 0
}

// Follow executes a transaction that is said to have been ok, with rules that charged so much in all. It runs them only
// to divide a charge among a group's members. That is far quicker than Apply, and gives the same state if what was said is true.
func (s *State) Follow(t *Tx, charged uint64) {
	if charged == 0 || len(t.Txs)+len(t.Items) <= 1 {
		s.toldCharge = &charged
	}
	s.Apply(t)
	s.toldCharge = nil
}

func (s *State) setAuthority(t *Tx) string {
	if s.accounts.get(t.Account) == nil {
		return "unknown_account"
	}
	a := s.touch(t.Account)
	if t.By != 0 && t.By != a.broker {
		return "not_permitted"
	}
	i, found := a.findAuthority(t.Broker)
	if found {
		a.authorities = slices.Delete(a.authorities, i, i+1)
	}
	if t.Allowed {
		a.authorities = slices.Insert(a.authorities, i, authority{broker: t.Broker, bandBps: t.BandBps, limit: t.Limit})
	}
	return "ok"
}

func (s *State) countOpen(t *Tx) (open uint32) {
	for i := range t.Count {
		if s.accounts.get(t.First+i) != nil {
			open++
		}
	}
	return open
}

func (s *State) administer(t *Tx) string {
	if t.By != 0 {
		return "not_permitted"
	}
	switch t.Op {
	case "open_accounts":
		if s.countOpen(t) > 0 {
			return "already_exists"
		}
		for i := range t.Count {
			s.accounts.put(t.First+i, &account{broker: t.Broker, class: t.Class})
			s.touch(t.First + i)
		}
	case "list_asset":
		return s.list(t)
	case "set_date":
		if t.Date < s.date {
			return "date_in_past"
		} else if s.dateLimit > 0 && t.Date-s.date > int64(s.dateLimit) {
			return "date_too_far"
		} else if s.dateLimit == 0 && s.level > 1 && s.date > 0 && t.Date-s.date > 31 {
			return "date_too_far"
		}
		s.date, s.isClosed = t.Date, s.isClosed && t.Date == s.date
	case "set_date_limit":
		s.dateLimit = t.Days
	case "set_feature_level":
		if t.Level <= s.level {
			return "already_exists"
		}
		s.level = t.Level
	case "set_frozen":
		if s.accounts.get(t.Account) == nil {
			return "unknown_account"
		}
		s.touch(t.Account).frozen = t.Frozen
	case "install_rule":
		if s.rules[t.Rule] != "" {
			return "already_exists"
		}
		s.rules[t.Rule] = t.Wasm
	default:
		return s.changeAsset(t)
	}
	return "ok"
}

func (s *State) list(t *Tx) string {
	switch cash := s.assets[t.Cash]; {
	case s.assets[t.Asset] != nil || s.level >= 4 && s.hasSymbol(t.Symbol):
		return "already_exists"
	case t.Kind == "cash":
	case cash == nil:
		return "unknown_asset"
	case cash.Kind != "cash":
		return "wrong_kind"
	case s.accounts.get(t.Issuer) == nil:
		return "unknown_account"
	case s.level >= 4 && t.Kind == "bond" && s.date == 0:
		return "not_due"
	case s.level >= 4 && t.Kind == "bond" && s.date >= t.Maturity:
		return "matured"
	}
	if s.assets[t.Asset] = (&asset{Tx: *t}); s.level >= 4 && t.Kind == "bond" {
		s.assets[t.Asset].beginTracking(*t.NextPayment(s.date))
	}
	return "ok"
}

func (s *State) changeAsset(t *Tx) string {
	a := s.assets[t.Asset]
	switch {
	case a == nil:
		return "unknown_asset"
	case (t.Op == "issue" || t.Op == "retire") && (a.isRetiring() || a.isStruck()):
		return "still_paying"
	case (t.Op == "issue" || t.Op == "retire") && s.isOverdue(a):
		return "suspended"
	case t.Op == "issue":
		total := mulDiv(uint64(t.Count), t.Amount, 1)
		if s.countOpen(t) < t.Count {
			return "unknown_account"
		} else if a.supply+total > maxAmount {
			return "overflow"
		}
		a.supply += total
		for i := range t.Count {
			s.setBalance(t.First+i, t.Asset, s.Balance(t.First+i, t.Asset)+t.Amount)
			s.legs = append(s.legs, Leg{"issue", Nobody, uint64(t.First + i), t.Asset, t.Amount})
		}
	case t.Op == "retire":
		if s.accounts.get(t.Account) == nil {
			return "unknown_account"
		} else if s.available(t.Account, t.Asset) < t.Amount {
			return "insufficient_funds"
		}
		a.supply -= t.Amount
		s.setBalance(t.Account, t.Asset, s.Balance(t.Account, t.Asset)-t.Amount)
		s.legs = append(s.legs, Leg{"retire", uint64(t.Account), Nobody, t.Asset, t.Amount})
	case a.Kind == "cash":
		return "wrong_kind"
	case t.Op == "set_price":
		a.Price = t.Price
	case t.Rule != 0 && s.rules[t.Rule] == "":
		return "unknown_rule"
	default:
		a.Rule, a.Param, a.CostMax, a.ChargeMax = t.Rule, t.Param, t.CostMax, t.ChargeMax
	}
	return "ok"
}

// Carrier gives an account's broker, and whether the account is open.
func (s *State) Carrier(id uint32) (uint32, bool) {
	if a := s.accounts.get(id); a != nil {
		return a.broker, true
	}
	return 0, false
}
