package main

// The rules of rule_limits.go on the executors. Nothing promises that a given trace is used: an executor hears of a module only
// after its installation, and a resolver runs a cheap rule, or a small chunk that is late, itself. So each rule is made dear, the
// executors get time to hear of it, and then it is called in bulk until a resolver has taken an executor's verdict on it.

import "slices"

const dearCost = costMax / 10

// Requests start small, as `replay` and `audit` must repeat every call on one core. They double while no trace is upheld.
const transfersFirst, transfersMax = 4, 256

// metrics reads one figure from every node of a role.
func (r *run) metrics(role, name string) (values []uint64) {
	for _, n := range r.Nodes {
		if n.Role == role {
			values = append(values, n.metric(name))
		}
	}
	return values
}

// upheldBy waits until the resolvers' figures include a transaction, and gives how many traces each has upheld.
func (r *run) upheldBy(claim string, seq uint64) []uint64 {
	r.awaitRole(claim, "resolver", "executed_seq", seq)
	return r.metrics("resolver", "traces_validated_total")
}

func (r *run) awaitRole(claim, role, name string, seq uint64) {
	if !eventually(serviceLimit, func() bool { return slices.Min(r.metrics(role, name)) >= seq }) {
		r.observe(claim, false, "%s is %v, and not %d", name, r.metrics(role, name), seq)
	}
}

// expectTraces holds every call of a valid rule to its status, and wants at least one of them decided by an executor's trace.
// No other rule is called meanwhile, so whatever is upheld is a trace of this one.
func (r *run) expectTraces(what string, m module, status string) {
	const claim = "each rule at a limit gets the same verdict from an executor's trace"
	if status == "malformed" {
		return
	}
	if !m.dear {
		m.check = spend(dearCost) + drop + m.check
	}
	last, kept := r.expectAll(claim, what, "ok", r.newRule(m.encode()))
	if !kept {
		return
	}
	r.awaitRole(claim, "executor", "head_seq", last)
	before, grown := r.upheldBy(claim, last), false
	for count := transfersFirst; count <= transfersMax && kept && !grown; count *= 2 {
		last, kept = r.expectAll(claim, what, status, ruledTransfers(count))
		for i, upheld := range r.upheldBy(claim, last) {
			grown = grown || upheld > before[i]
		}
	}
	r.observe(claim, grown, "no trace of %s was upheld", what)
}

// expectAll submits one request, all of whose transactions must get that status. It gives the last one's sequence number.
func (r *run) expectAll(claim, what, status string, txs []tx) (last uint64, kept bool) {
	results, call := r.postAll(txs...)
	kept = len(results) == len(txs)
	for _, result := range results {
		last, kept = result.Seq, kept && result.Status.String() == status
	}
	return last, r.observe(claim, kept, "%s should give %s: %v %s", what, status, results, call.describe())
}
