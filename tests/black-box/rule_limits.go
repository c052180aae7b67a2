package main

// "Rules" of docs/reference/transactions.md: each limit from both sides, on a running cluster, and then in `replay` and `audit`.

import (
	"encoding/base64"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
)

const limitsFund, costMax, pageCost = 900, 10_000_000, 16_384

func edited(edit func(*module)) module {
	m := plain()
	edit(&m)
	return m
}

func furnished(check string) module {
	return edited(func(m *module) { m.furnish(); m.check = check })
}

// The size of every costly module, and what its call pays before the first instruction: for that size, a page, a
// table of 100 and the parameters of `check`.
const costlyBytes = 50_000
const costlyStart = costlyBytes + pageCost + 4*100 + 7

// costly is for a check that lies on the limit of cost, so that nothing may be added to it.
func costly(check string) module {
	m := furnished(check)
	m.dear, m.size = true, costlyBytes
	return m
}

func installation(rule uint32, wasm string) tx {
	return tx{Op: "install_rule", Rule: rule, Wasm: base64.StdEncoding.EncodeToString([]byte(wasm))}
}

// newRule installs a module under a number of its own, and makes it the fund's rule.
func (r *run) newRule(wasm string) []tx {
	rule := uint32(1000 + len(r.record.Observations))
	return []tx{installation(rule, wasm), {Op: "set_rule", Asset: limitsFund, Rule: rule}}
}

func ruledTransfers(count int) []tx {
	return slices.Repeat([]tx{{Op: "transfer", From: marketMaker, To: issuer, Asset: limitsFund, Amount: 1}}, count)
}

// expectRule tries a module as it is, and with so many types that docs/issuers/writing-rules.md says that it is interpreted.
func (r *run) expectRule(claim, what string, m module, status string) {
	r.expectStatus(claim, what, m.encode(), status)
	r.expectTraces(what, m, status)
	m.moreTypes = append(m.moreTypes, slices.Repeat([]string{signature(16, 16)}, 600)...)
	r.expectStatus(claim, what+", interpreted,", m.encode(), status)
	r.expectTraces(what+", interpreted,", m, status)
}

// expectStatus installs a module, and calls it several times. Each call must get that status, unless the module must be refused as malformed.
func (r *run) expectStatus(claim, what, wasm, status string) {
	const calls = 2
	txs := append(r.newRule(wasm), ruledTransfers(calls)...)
	for range 2 {
		results, call := r.postAll(txs...)
		kept := call.Code == status && status == "malformed" || len(results) == len(txs)
		for i := 2; i < len(results); i++ {
			kept = kept && results[i].Status.String() == status
		}
		r.observe(claim, kept, "%s should give %s: %v %s", what, status, results, call.describe())
	}
}

// expectLimit holds a module at a limit against the one just beyond.
func (r *run) expectLimit(claim, what string, limit int, beyond string, build func(n int) module) {
	r.expectRule(claim, fmt.Sprint(what, " at ", limit), build(limit), "ok")
	r.expectRule(claim, fmt.Sprint(what, " at ", limit+1), build(limit+1), beyond)
}

func operands(count int) string {
	return strings.Repeat(i64(0), count) + strings.Repeat(drop, count-1)
}

func (r *run) moduleLimits() {
	const claim = "a module is a valid rule up to each limit, and not beyond"
	r.expectStatus(claim, "64 KiB", plainOfSize(65536), "ok")
	r.expectStatus(claim, "a byte more", plainOfSize(65537), "malformed")
	limit := func(what string, limit int, edit func(m *module, n int)) {
		r.expectLimit(claim, what, limit, "malformed", func(n int) module { return edited(func(m *module) { edit(m, n) }) })
	}
	limit("locals", 1024, func(m *module, n int) { m.checkLocals = locals(n-7, long) })
	limit("locals of a function that is never called", 1024, func(m *module, n int) { m.helperLocals = locals(n-1, long) })
	limit("parameters", 16, func(m *module, n int) {
		m.helperType, m.check = signature(n, 1), strings.Repeat(i64(0), n)+callHelper
	})
	limit("results", 16, func(m *module, n int) {
		m.helperType, m.helper, m.check = signature(1, n), strings.Repeat(i64(0), n), i64(0)+callHelper+strings.Repeat(drop, n-1)
	})
	limit("a block's results", 16, func(m *module, n int) {
		m.moreTypes, m.check = []string{signature(0, n)}, "\x02\x03"+strings.Repeat(i64(0), n)+end+strings.Repeat(drop, n-1)
	})
	limit("parameters of a type that is not used", 16, func(m *module, n int) { m.moreTypes = []string{signature(n, 0)} })
	limit("operands", 1024, func(m *module, n int) { m.check = operands(n) })
	limit("operands across a block", 1024, func(m *module, n int) { m.check = i64(0) + block + operands(n-1) + drop + end })
	limit("pages", 16, func(m *module, n int) { m.memories = []string{memory(n)} })
	limit("elements", 65536, func(m *module, n int) { m.tables = []string{table(n)} })
	limit("memories", 1, func(m *module, n int) { m.memories = []string{memory(1), memory(1)}[:n] })
	limit("tables", 1, func(m *module, n int) { m.tables = []string{table(1), table(1)}[:n] })
}

func (r *run) moduleFeatures() {
	const claim = "a rule may use all that the contract allows, but no floats, later features, start function or other imports"
	for what, edit := range map[string]func(*module){
		"two results": func(m *module) {
			m.helperType, m.helper, m.check = signature(1, 2), i64(0)+i64(-1), i64(0)+callHelper+drop
		},
		"elements as expressions": func(m *module) {
			m.tables, m.check = []string{table(2)}, i64(0)+i32(1)+callIndirect
			m.elements = []string{"\x04" + i32(0) + end + "\x02" + "\xd0\x70" + end + "\xd2\x02" + end}
		},
		"thousands of exports": func(m *module) {
			m.helperType = signature(16, 1)
			for i := range 2000 {
				m.moreExports = append(m.moreExports, sized(fmt.Sprint(i))+"\x00\x02")
			}
		},
	} {
		r.expectRule(claim, what, edited(edit), "ok")
	}
	for what, edit := range map[string]func(*module){
		"a float":                 func(m *module) { m.check += "\x43\x00\x00\x00\x00" + drop },
		"a float in dead code":    func(m *module) { m.check += leave + "\x8c" + drop },
		"a float local":           func(m *module) { m.helperLocals = locals(1, "\x7c") },
		"a float parameter":       func(m *module) { m.helperType = "\x60\x01\x7d\x01" + long },
		"a vector":                func(m *module) { m.helperLocals = locals(1, "\x7b") },
		"a reference":             func(m *module) { m.helperLocals = locals(1, "\x70") },
		"table.size":              func(m *module) { m.furnish(); m.check += "\xfc\x10\x00" + drop },
		"a tail call":             func(m *module) { m.check += "\x12\x02" },
		"a 64-bit memory":         func(m *module) { m.memories = []string{"\x04\x01"} },
		"a shared memory":         func(m *module) { m.memories = []string{"\x03\x01\x01"} },
		"a start function":        func(m *module) { m.helperType, m.helper, m.start = signature(0, 0), "", "\x08\x01\x02" },
		"an unknown import":       func(m *module) { m.imported = strings.Replace(m.imported, "date", "time", 1) },
		"another module's import": func(m *module) { m.imported = strings.Replace(m.imported, "keel", "over", 1) },
		"an import's wrong type":  func(m *module) { m.imported = strings.Replace(m.imported, "\x00\x02", "\x00\x01", 1) },
		"no check":                func(m *module) { m.exported = sized("chuck") + "\x00\x01" },
		"a check's wrong type":    func(m *module) { m.exported = sized("check") + "\x00\x02" },
	} {
		r.expectRule(claim, what, edited(edit), "malformed")
	}
}

func (r *run) callCosts() {
	thrice := func(length int) string { return i32(0) + i32(0) + i32(length) }
	for what, piece := range map[string]struct {
		code string
		cost int
	}{
		"what is free":          {nop + block + loop + end + end, 0},
		"if":                    {i32(1) + when + nop + otherwise + unreachable + end, 2},
		"else":                  {i32(0) + when + unreachable + otherwise + i32(0) + drop + end, 4},
		"br":                    {block + branch + i64(0) + drop + end, 1},
		"a br_if taken":         {block + i32(1) + branchIf + i64(0) + drop + end, 2},
		"br_table":              {block + i32(5) + branchTable + end, 2},
		"select":                {thrice(0) + choose + drop, 5},
		"call":                  {i64(0) + callHelper + drop, 5},
		"call_indirect":         {i64(0) + i32(0) + callIndirect + drop, 6},
		"an import":             {callDate + drop, 2},
		"memory.grow":           {i32(3) + memoryGrow + drop, 3 + 3*pageCost},
		"a refused memory.grow": {i32(16) + memoryGrow + drop, 3 + 16*pageCost},
		"memory.fill":           {thrice(65536) + memoryFill, 4 + 65536},
		"memory.copy":           {thrice(1000) + memoryCopy, 4 + 1000},
		"memory.init":           {thrice(8) + memoryInit + dataDrop, 5 + 8},
		"table.copy":            {thrice(100) + tableCopy, 4 + 100},
		"table.init":            {thrice(3) + tableInit + elementDrop, 5 + 3},
		"an empty fill":         {thrice(0) + memoryFill, 4},
		"store and load":        {i32(0) + i32(0) + loadByte + storeByte, 4},
	} {
		r.expectLimit("a call may cost exactly 10,000,000", what, costMax, "rule_failed", func(n int) module { return costly(piece.code + spend(n-costlyStart-piece.cost)) })
	}
	r.expectLimit("a call may cost exactly 10,000,000", "return", costMax, "rule_failed", func(n int) module { return costly(spend(n-costlyStart-1) + leave + i64(0)) })
}

func (r *run) callLimits() {
	const claim = "a call may have 64 frames, 256 calls of imports and 16 pages"
	const countDown = "\x20\x00" + "\x42\x01" + subtract + "\x22\x00" + wrap + when + "\x20\x00" // if the first local, less one, is not 0
	for what, deeper := range map[string]string{"frames": callHelper, "indirect frames": i32(0) + callIndirect} {
		for _, size := range []int{1, 1000} {
			r.expectLimit(claim, fmt.Sprint(what, " of size ", size), 64, "rule_failed", func(n int) module {
				return edited(func(m *module) {
					m.furnish()
					m.check, m.helperLocals = i64(n-1)+callHelper, locals(size, long)
					// The operands are loaded before the call, and used after it. An import is no frame of the module's.
					m.helper = strings.Repeat(i32(0)+loadByte, size) + countDown + deeper + drop + end + callDate + drop + strings.Repeat(subtract, size-1)
				})
			})
		}
	}
	r.expectLimit(claim, "calls of imports", 256, "rule_failed", func(n int) module { return furnished(strings.Repeat(callDate+drop, n) + i64(0)) })
	r.expectLimit(claim, "the last byte", 65535, "rule_failed", func(n int) module { return furnished(i32(n) + loadByte) })
	for what, limits := range map[string]string{"pages": memory(1), "pages where 100 are declared": "\x01\x01\x64"} {
		r.expectLimit(claim, what, 16, "rule_denied", func(n int) module { // a memory.grow that fails gives -1
			return edited(func(m *module) { m.memories, m.check = []string{limits}, i32(n-1)+memoryGrow+widen })
		})
	}
	r.expectLimit("a trap while instantiating fails the call", "a segment's place", 65535, "rule_failed", func(n int) module {
		return edited(func(m *module) {
			m.memories, m.data = []string{memory(1)}, []string{"\x00" + i32(n) + end + sized("1")}
		})
	})
}

// freshStarts has rules that change something, and deny or trap if they find it changed.
func (r *run) freshStarts() {
	for what, check := range map[string]string{
		"a global":           getGlobal + i64(-1) + setGlobal,
		"the memory":         i64(0) + i32(65535) + loadByte + subtract + i32(65535) + i64(1) + storeByte,
		"the memory's size":  i64(1) + memorySize + widen + subtract + i32(1) + memoryGrow + drop,
		"a data segment":     i32(0) + i32(0) + i32(8) + memoryInit + dataDrop + i64(0),
		"an element segment": i32(0) + i32(0) + i32(3) + tableInit + elementDrop + i64(0),
		"the table":          i64(0) + i32(0) + callIndirect + i32(0) + i32(50) + i32(1) + tableCopy,
	} {
		for _, cost := range []int{10, costMax / 10} {
			r.expectRule("every call starts from the module's initial state", what, furnished(spend(cost)+drop+check), "ok")
		}
	}
}

func (r *run) ruleLimits() {
	r.postAll(listing(limitsFund), tx{Op: "issue", Asset: limitsFund, First: marketMaker, Count: 1, Amount: 1e6})
	r.moduleLimits()
	r.moduleFeatures()
	r.callCosts()
	r.callLimits()
	r.freshStarts()
	const claim = "the executors, `replay` and `audit` agree on every limit"
	last := r.readStatus().Executed
	r.observe(claim, eventually(serviceLimit, func() bool { return r.readStatus().Final >= last }), "%d is not final", last)
	r.observe(claim, r.record.Peaks["traces_validated_total"] > 0, "no executor's trace was used")
	r.command(claim, 0, fmt.Sprintf(`"transactions":%d`, last), "audit", "--json", "--cluster", r.path)
	file := func(name string) string { return filepath.Join(*folder, name) }
	r.command(claim, 0, "", "export", "log", file("log"), "--cluster", r.path)
	r.command(claim, 0, "", "export", "results", file("results"), "--cluster", r.path)
	r.command(claim, 0, "", "replay", file("log"), "--results", file("replayed"))
	r.observe(claim, readFile(file("results")) == readFile(file("replayed")), "the results differ")
}
