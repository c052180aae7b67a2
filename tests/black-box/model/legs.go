package model

// Nobody is the side that an issue or a retirement lacks.
const Nobody = 1 << 40

// NoMember stands for the failed member of anything but a failed group.
const NoMember = -1

// A Leg is a line of the legs file.
type Leg struct {
	Kind     string
	From, To uint64
	Asset    uint32
	Amount   uint64
}

// legKinds has each operation's legs in their order. A charge comes last.
var legKinds = map[string][]string{
	"transfer":  {"delivery", "charge"},
	"sweep":     {"delivery", "charge"},
	"trade":     {"delivery", "cash", "fee", "charge"},
	"subscribe": {"cash", "delivery", "charge"},
	"redeem":    {"delivery", "cash", "charge"},
}

func (s *State) noteLegs(t *Tx, p *plan) {
	kinds := legKinds[t.Op]
	for i, l := range p.legs {
		if l.amount > 0 {
			s.legs = append(s.legs, Leg{kinds[i], uint64(l.from), uint64(l.to), l.asset, l.amount})
		}
	}
}

// Legs are those of the last transaction. They are valid until the next.
func (s *State) Legs() []Leg { return s.legs }

// MemberLegs are those of one member of the last transaction, which was a group.
func (s *State) MemberLegs(member int) []Leg {
	if len(s.legs) == 0 {
		return nil
	} else if member == 0 {
		return s.legs[:s.memberEnds[0]]
	}
	return s.legs[s.memberEnds[member-1]:s.memberEnds[member]]
}

// FailedMember says which member of the last transaction failed, if that was a group.
func (s *State) FailedMember() int { return s.failedMember }

// Date is the business date.
func (s *State) Date() int64 { return s.date }

// AccountsOf lists the accounts that a broker carries.
func (s *State) AccountsOf(broker uint32) (ids []uint32) {
	for id, a := range s.accounts.inOrder() {
		if a.broker == broker {
			ids = append(ids, id)
		}
	}
	return ids
}
