package main

// The documents' other claims, on a quiet cluster: vectors, limits, keys, proofs, and a venue that posts a false root.

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"
)

type inspector struct {
	*run
	verdict *checker
}

const payment = `{"op":"transfer","from":1000,"to":1001,"asset":1,"amount":1}`

func surface() (bool, error) {
	r, err := launch()
	if err != nil {
		return false, err
	}
	s := inspector{r, &checker{Record: r.record, claims: map[string]*tally{}, counts: map[string]int{}}}
	s.vectors()
	s.limits()
	s.keys()
	s.proofs()
	s.falseRoot()
	return s.verdict.report(), nil
}

// command runs the program, and holds it to an exit code and to something that it must print.
func (s inspector) command(claim string, code int, says string, arguments ...string) {
	command := exec.Command("timeout", append([]string{"120", s.program}, arguments...)...)
	output, _ := command.CombinedOutput()
	s.verdict.hold(claim, command.ProcessState.ExitCode() == code && bytes.Contains(output, []byte(says)), "%v: %v: %s", arguments, command.ProcessState, output)
}

func (s inspector) expect(claim, code string, call Call) {
	s.verdict.hold(claim, call.Code == code, "not %s: %s", code, call.describe())
}

func (s inspector) post(broker uint32, txs string) Call {
	return s.ask(s.anyGateway(), broker, "/v1/transactions", []byte(`{"txs":[`+txs+`]}`), nil)
}

func readFile(path string) string {
	text, err := os.ReadFile(path)
	must(err)
	return string(text)
}

func (s inspector) vectors() {
	results, balances := filepath.Join(*folder, "results"), filepath.Join(*folder, "balances")
	for _, name := range []string{"basic", "limits", "stress-charge", "extremes"} {
		_, root, _ := strings.Cut(readFile("../docs/state-root.md"), name+".jsonl` | `")
		name = "../vectors/" + name
		s.command("`replay` gives the vectors' roots", 0, root[:64], "replay", name+".jsonl", "--results", results, "--balances", balances)
		s.verdict.hold("`replay` gives the vectors' files", readFile(results) == readFile(name+".results") && readFile(balances) == readFile(name+".balances"), "%s", name)
	}
	for line := range strings.Lines(readFile("../vectors/malformed.jsonl")) {
		if strings.Contains(line, `"by"`) { // over HTTP, `by` may be left out
			s.expect("a gateway refuses the malformed vectors", "malformed", s.post(0, line))
		}
	}
}

func (s inspector) limits() {
	const claim = "the limits on requests are as documented"
	s.expect(claim, "ok", s.post(1, strings.Repeat(payment+",", 7999)+payment))
	s.expect(claim, "too_large", s.post(1, strings.Repeat(payment+",", 8000)+payment))
	for length, code := range map[int]string{128: "ok", 129: "malformed"} {
		body := fmt.Appendf(nil, `{"stream":%q,"first":1,"txs":[%s]}`, strings.Repeat("s", length), payment)
		s.expect(claim, code, s.ask(0, 1, "/v1/transactions", body, nil))
	}
}

func (s inspector) keys() {
	const private, keyed = "a broker sees only its own", "keys are needed, and can be added and revoked"
	query := []byte(`{"accounts":[1000]}`)
	s.expect(private, "forbidden", s.ask(0, 2, "/v1/query", query, nil))
	s.expect(private, "forbidden", s.ask(0, 2, "/v1/query", []byte(`{"accounts":[999]}`), nil))
	s.expect(private, "forbidden", s.ask(0, 2, "/v1/proof?account=1000&asset=1", nil, nil))
	s.expect(private, "not_found", s.ask(0, 2, "/v1/transactions/1", nil, nil))
	s.expect(private, "forbidden", s.ask(0, 2, "/v1/keys", []byte(`{"broker":1}`), nil))
	s.expect(keyed, "unauthenticated", s.exchange(s.Gateways[0]+"/v1/status", "", nil, nil))
	var made struct{ ID, Key string }
	s.expect(keyed, "ok", s.ask(0, 0, "/v1/keys", []byte(`{"broker":1}`), &made))
	for _, gateway := range s.Gateways {
		s.expect(keyed, "ok", s.exchange(gateway+"/v1/query", made.Key, query, nil))
	}
	s.command(keyed, 0, "", "keys", "--cluster", s.path, "revoke", made.ID)
	for _, gateway := range s.Gateways {
		s.expect(keyed, "unauthenticated", s.exchange(gateway+"/v1/query", made.Key, query, nil))
	}
	for _, key := range []string{"", s.Keys[0]} {
		s.expect("only the ledger token may rewrite", "forbidden", s.exchange(s.Ledgers[0]+"/v1/rewrite", key, []byte(`{"depth":1,"replace":false}`), nil))
	}
}

func (s inspector) proofs() {
	const claim = "a true proof verifies, and a changed one does not"
	path := filepath.Join(*folder, "proof.json")
	s.command(claim, 0, "Proven", "prove", "--cluster", s.path, "--account", "1002", "--asset", "1", "--final", "--out", path)
	s.command(claim, 0, "3000000", "verify", "--cluster", s.path, path)
	must(os.WriteFile(path, []byte(strings.Replace(readFile(path), "3000000", "3000001", 1)), 0o600))
	s.command(claim, 1, "", "verify", "--cluster", s.path, path)
	s.command("a false challenge is rejected, and changes nothing", 0, "Rejected", "challenge", "--cluster", s.path, "--batch", "1")
	s.expect("a false challenge is rejected, and changes nothing", "ok", s.post(1, payment))
}

// newestEntry waits for an entry that publishes everything, and is not final yet.
func (s inspector) newestEntry() (newest LedgerEntry) {
	last := s.readStatus().Executed
	eventually(time.Minute, func() bool {
		head, _ := s.readLedger(1)
		_, entries := s.readLedger(head.Finalized.Height + 1)
		for _, newest = range entries {
			if p, _ := parsePosting(newest.Payload); p.mark.published.seq >= last {
				return true
			}
		}
		return false
	})
	return newest
}

// falseRoot plays a dishonest venue: it takes back the newest entry, and posts it again with another root.
func (s inspector) falseRoot() {
	const claim = "a false root fails the audit, is upheld when challenged, and halts the venue"
	entry, posters := s.newestEntry(), newSaboteur(s.run).role("poster")
	p, err := parsePosting(entry.Payload)
	must(err)
	kill(posters...)
	honest := p.headers[len(p.headers)-1]
	forged := honest
	forged.root[0]++
	forgedHash := forged.hash()
	payload := bytes.Replace(bytes.Replace(entry.Payload, honest.root[:], forged.root[:], 1), p.mark.headerHash[:], forgedHash[:], 1)
	body, _ := json.Marshal(map[string]any{"height": entry.Height, "parent": entry.Parent, "payload": payload})
	s.expect(claim, "ok", s.exchange(s.Ledgers[0]+"/v1/rewrite", s.LedgerToken, []byte(`{"depth":1,"replace":false}`), nil))
	s.expect(claim, "ok", s.exchange(s.Ledgers[0]+"/v1/append", s.LedgerToken, body, nil))
	s.expect("the ledger rejects a repeated append", "stale", s.exchange(s.Ledgers[0]+"/v1/append", s.LedgerToken, body, nil))
	start(posters...)
	s.command(claim, 0, "Upheld", "challenge", "--cluster", s.path, "--batch", fmt.Sprint(forged.number))
	s.command(claim, 1, fmt.Sprintf(`"wrong_batch":%d`, forged.number), "audit", "--cluster", s.path, "--json")
	eventually(time.Minute, func() bool { return s.post(1, payment).Code == "halted" })
	s.expect(claim, "halted", s.post(1, payment))
	s.expect(claim, "ok", s.ask(0, 1, "/v1/query", []byte(`{"accounts":[1000]}`), nil))
}
