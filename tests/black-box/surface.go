package main

// The documents' other claims, on a quiet cluster: vectors, limits, keys, proofs, and a venue that posts a false root.

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

const payment = `{"op":"transfer","from":1000,"to":1001,"asset":1,"amount":1}`

func surface() (bool, error) {
	r, err := launch()
	if err != nil {
		return false, err
	}
	r.vectors()
	r.requestLimits()
	r.keys()
	r.expiry()
	r.atTheDoor()
	r.revocationMissed()
	r.proofs()
	r.auditFlags()
	s := newSaboteur(r)
	s.repeatsAcross(s.falseBody, func() {})
	r.pendingEntries()
	r.noticeBoard()
	return observed(r.record).report(), nil
}

// falseRoot needs a cluster of its own, as a venue halts only once.
func falseRoot() (bool, error) {
	const claim = "a venue that finds another's header on the ledger acknowledges and reads nothing"
	r, err := launch()
	if err != nil {
		return false, err
	}
	newSaboteur(r).postFalsehood("a false root fails the audit, and is upheld when challenged", func(entry LedgerEntry, p posting) ([]byte, uint64) {
		honest := p.headers[len(p.headers)-1]
		forged := honest
		forged.root[0]++
		forgedHash := forged.hash()
		return bytes.Replace(bytes.Replace(entry.Payload, honest.root[:], forged.root[:], 1), p.mark.headerHash[:], forgedHash[:], 1), forged.number
	}, func() {})
	for gateway, url := range r.Gateways {
		r.observe(claim, eventually(time.Minute, func() bool { return r.exchange(url+"/health", "", nil, nil).HTTP == 503 }), "%s is healthy", url)
		written := r.ask(gateway, 1, "/v1/transactions", []byte(`{"txs":[`+payment+`]}`), nil)
		r.observe(claim, written.HTTP == 503, "%s", written.describe())
		r.expect(claim, "unavailable", r.ask(gateway, 1, "/v1/query", []byte(`{"accounts":[1000]}`), nil))
	}
	return observed(r.record).report(), nil
}

func (r *run) atTheDoor() {
	const claim = "at the door: a broker's key may submit none of the venue's operations, and an unknown parameter is malformed"
	before, tried := r.readStatus().Executed, map[string]bool{"set_authority": true}
	d := r.dealer()
	operations := append(r.record.setUp(), tx{Op: "set_feature_level", Level: 1})
	for range 1000 {
		operations = append(operations, d.administration(0))
	}
	for _, t := range operations {
		if !tried[t.Op] {
			tried[t.Op] = true
			r.expect(claim, "forbidden", r.post(1, payment+","+string(t.AppendJSON(nil, false))))
		}
	}
	r.observe(claim, r.readStatus().Executed == before, "something was sequenced")
	for _, path := range []string{"log", "feed", "status", "assets", "accounts/1000", "accounts/1000/statement", "streams/desk", "transactions/1"} {
		r.expect(claim, "malformed", r.ask(0, 1, "/v1/"+path+"?form=1", nil, nil))
	}
}

// command runs the program, and holds it to an exit code and to something that it must print.
func (r *run) command(claim string, code int, says string, arguments ...string) {
	command := exec.Command("timeout", append([]string{"120", r.program}, arguments...)...)
	output, _ := command.CombinedOutput()
	r.observe(claim, command.ProcessState.ExitCode() == code && bytes.Contains(output, []byte(says)), "%v: %v: %s", arguments, command.ProcessState, output)
}

func (r *run) expect(claim, code string, call Call) {
	r.observe(claim, call.Code == code, "not %s: %s", code, call.describe())
}

func (r *run) post(broker uint32, txs string) Call {
	return r.ask(r.anyGateway(), broker, "/v1/transactions", []byte(`{"txs":[`+txs+`]}`), nil)
}

func readFile(path string) string {
	text, err := os.ReadFile(path)
	must(err)
	return string(text)
}

func (r *run) vectors() {
	results, balances := filepath.Join(*folder, "results"), filepath.Join(*folder, "balances")
	for _, name := range []string{"basic", "limits", "stress-charge", "terms", "extremes"} {
		_, root, _ := strings.Cut(readFile("../../docs/reference/state-root.md"), name+".jsonl` | `")
		name = "../vectors/" + name
		r.command("`replay` gives the vectors' roots", 0, root[:64], "replay", name+".jsonl", "--results", results, "--balances", balances)
		r.observe("`replay` gives the vectors' files", readFile(results) == readFile(name+".results") && readFile(balances) == readFile(name+".balances"), "%s", name)
	}
	for line := range strings.Lines(readFile("../vectors/malformed.jsonl")) {
		if strings.Contains(line, `"by"`) { // over HTTP, `by` may be left out
			r.expect("a gateway refuses the malformed vectors", "malformed", r.post(0, line))
		}
	}
}

func (r *run) requestLimits() {
	const claim = "the limits on requests are as documented"
	r.expect(claim, "ok", r.post(1, strings.Repeat(payment+",", 7999)+payment))
	r.expect(claim, "too_large", r.post(1, strings.Repeat(payment+",", 8000)+payment))
	for length, code := range map[int]string{128: "ok", 129: "malformed"} {
		body := fmt.Appendf(nil, `{"stream":%q,"first":1,"txs":[%s]}`, strings.Repeat("s", length), payment)
		r.expect(claim, code, r.ask(0, 1, "/v1/transactions", body, nil))
	}
}

func (r *run) keys() {
	const private, keyed = "a broker sees only its own", "keys are needed, and can be added and revoked"
	query := []byte(`{"accounts":[1000]}`)
	r.expect(private, "forbidden", r.ask(0, 2, "/v1/query", query, nil))
	r.expect(private, "forbidden", r.ask(0, 2, "/v1/query", []byte(`{"accounts":[999]}`), nil))
	r.expect(private, "forbidden", r.ask(0, 2, "/v1/proof?account=1000&asset=1", nil, nil))
	r.expect(private, "not_found", r.ask(0, 2, "/v1/transactions/1", nil, nil))
	r.expect(private, "forbidden", r.ask(0, 2, "/v1/accounts/1000", nil, nil))
	r.expect(private, "forbidden", r.ask(0, 2, "/v1/accounts/999/statement", nil, nil))
	r.expect(private, "not_found", r.ask(0, 2, "/v1/streams/set-up/1", nil, nil))
	r.expect(private, "forbidden", r.ask(0, 2, "/v1/keys", []byte(`{"broker":1}`), nil))
	r.expect(keyed, "unauthenticated", r.exchange(r.Gateways[0]+"/v1/status", "", nil, nil))
	for _, readOnly := range []bool{false, true} {
		var made struct{ ID, Key string }
		r.expect(keyed, "ok", r.ask(0, 0, "/v1/keys", fmt.Appendf(nil, `{"broker":1,"read_only":%t}`, readOnly), &made))
		for _, gateway := range r.Gateways {
			r.expect(keyed, "ok", r.exchange(gateway+"/v1/query", made.Key, query, nil))
		}
		r.command(keyed, 0, "", "keys", "--cluster", r.path, "revoke", made.ID)
		for _, gateway := range r.Gateways {
			r.expect(keyed, "unauthenticated", r.exchange(gateway+"/v1/query", made.Key, query, nil))
			r.expect(keyed, "unauthenticated", r.exchange(gateway+"/v1/transactions", made.Key, []byte(`{"txs":[`+payment+`]}`), nil))
		}
	}
	for _, key := range []string{"", r.Keys[0]} {
		r.expect("only the ledger token may rewrite", "forbidden", r.exchange(r.Ledgers[0]+"/v1/rewrite", key, []byte(`{"depth":1,"replace":false}`), nil))
	}
}

func (r *run) expiry() {
	const claim, life = "a key that expires works until then, and no longer", 3 * time.Second
	var made struct{ Key string }
	r.expect(claim, "ok", r.ask(0, 0, "/v1/keys", fmt.Appendf(nil, `{"broker":1,"valid_for_seconds":%.0f}`, life.Seconds()), &made))
	for _, code := range []string{"ok", "unauthenticated"} {
		for _, gateway := range r.Gateways {
			r.expect(claim, code, r.exchange(gateway+"/v1/transactions", made.Key, []byte(`{"txs":[`+payment+`]}`), nil))
			r.expect(claim, code, r.exchange(gateway+"/v1/query", made.Key, []byte(`{"accounts":[1000]}`), nil))
		}
		time.Sleep(life + time.Second) // its end may be rounded up to a second
	}
}

// revocationMissed revokes a key while a gateway is dead, and tries it there from the moment that the gateway starts.
func (r *run) revocationMissed() {
	const claim = "a gateway that restarts takes no key that was revoked meanwhile"
	gateway, key := newSaboteur(r).all[slices.IndexFunc(r.Nodes, func(n *node) bool { return n.URL == r.Gateways[1] })], r.Keys[200]
	var listed struct {
		Keys []struct {
			ID     string
			Broker uint32
		}
	}
	r.expect(claim, "ok", r.exchange(gateway.URL+"/v1/status", key, nil, nil))
	r.ask(0, 0, "/v1/keys", nil, &listed)
	kill(gateway)
	for _, one := range listed.Keys {
		if one.Broker == 200 { // a first key, which the gateway's own file holds
			r.command(claim, 0, "", "keys", "--cluster", r.path, "revoke", one.ID)
		}
	}
	start(gateway)
	var call Call
	for deadline := r.now() + recoveryLimit; call.Code != "unauthenticated" && call.Code != "ok" && r.now() < deadline; {
		call = r.exchange(gateway.URL+"/v1/status", key, nil, nil)
	}
	r.expect(claim, "unauthenticated", call)
	eventually(recoveryLimit, func() bool { return r.exchange(gateway.URL+"/health", "", nil, nil).HTTP == 200 })
}

func (r *run) proofs() {
	const claim = "a true proof verifies, and a changed one does not"
	path := filepath.Join(*folder, "proof.json")
	r.command(claim, 0, "Proven", "prove", "--cluster", r.path, "--account", "1002", "--asset", "1", "--final", "--out", path)
	r.command(claim, 0, "3000000", "verify", "--cluster", r.path, path)
	must(os.WriteFile(path, []byte(strings.Replace(readFile(path), "3000000", "3000001", 1)), 0o600))
	r.command(claim, 1, "", "verify", "--cluster", r.path, path)
	r.command("a false challenge is rejected, and changes nothing", 0, "Rejected", "challenge", "--cluster", r.path, "--batch", "1")
	r.expect("a false challenge is rejected, and changes nothing", "ok", r.post(1, payment))
}

// newestEntry waits for an entry that publishes everything, has a header, and is not final yet.
func (r *run) newestEntry() (newest LedgerEntry) {
	last := r.readStatus().Executed
	eventually(time.Minute, func() bool {
		head, _ := r.readLedger(1)
		_, entries := r.readLedger(head.Finalized.Height + 1)
		for _, newest = range entries {
			if p, _ := parsePosting(newest.Payload); p.mark.published.seq >= last && len(p.headers) > 0 {
				return true
			} else if p.mark.published.seq >= last { // the header went ahead of its body
				r.post(1, payment)
				last++
			}
		}
		return false
	})
	return newest
}

// falseBody leaves the headers as the venue made them, so that only the audit can tell that something is wrong.
func (s *saboteur) falseBody() {
	const claim = "a false body fails the audit, is upheld when challenged, and halts the venue, whose reads go on"
	s.postFalsehood(claim, func(entry LedgerEntry, p posting) ([]byte, uint64) {
		var stream []byte
		for height := uint64(1); height < entry.Height; height++ {
			_, entries := s.readLedger(height)
			earlier, _ := parsePosting(entries[0].Payload)
			stream = append(stream, earlier.body...)
		}
		// The bytes after the last frame's length belong to the last batch.
		body, last := slices.Clone(p.body), []byte(nil)
		for frames := (scanner{rest: body}); len(frames.rest) > 0 && !frames.broken; {
			length := frames.frameLength()
			last, frames.rest = frames.rest[:length], frames.rest[length:]
		}
		for i := range last {
			last[i] ^= 0x55
		}
		head := bytes.TrimSuffix(entry.Payload[:len(entry.Payload)-len(body)], binary.AppendUvarint(nil, p.mark.end.crc))
		checksum := crc32.ChecksumIEEE(append(stream, body...))
		return slices.Concat(head, binary.AppendUvarint(nil, uint64(checksum)), body), p.mark.published.batch
	}, s.expectDivergence)
	eventually(time.Minute, func() bool { return s.post(1, payment).Code == "halted" })
	s.expect(claim, "halted", s.post(1, payment))
	s.expect(claim, "ok", s.ask(0, 1, "/v1/query", []byte(`{"accounts":[1000]}`), nil))
}

// expectDivergence needs a false body on which there is no verdict yet, since no node reads beyond one.
func (s *saboteur) expectDivergence() {
	archives := s.role("archive")
	for _, when := range []string{"running", "restarted"} {
		if when == "restarted" {
			s.crash("lost-role", archives, nil)
		}
		for _, p := range archives {
			diverged := eventually(serviceLimit, func() bool { return p.metric("stream_diverged") == 1 })
			s.observe("an archive whose stream is not the ledger's says so", diverged, "%s, %s", p.Name, when)
		}
	}
}

// postFalsehood plays a dishonest venue: it takes back the newest entry, and signs and posts a forgery of it, in which one batch is wrong.
// The referees are paused until beforeTheVerdict is done.
func (s *saboteur) postFalsehood(claim string, forge func(LedgerEntry, posting) (payload []byte, batch uint64), beforeTheVerdict func()) {
	entry, posters := s.newestEntry(), s.role("poster")
	p, err := parsePosting(entry.Payload)
	must(err)
	kill(posters...)
	payload, batch := forge(entry, p)
	entry.Payload = payload
	body, _ := json.Marshal(map[string]any{"height": entry.Height, "parent": entry.Parent, "payload": entry.signedAnew(s.SigningSeed)})
	s.pauseDuring(s.role("referee"), func() {
		s.expect(claim, "ok", s.exchange(s.Ledgers[0]+"/v1/rewrite", s.LedgerToken, []byte(`{"depth":1,"replace":false}`), nil))
		s.expect(claim, "ok", s.exchange(s.Ledgers[0]+"/v1/append", s.LedgerToken, body, nil))
		s.expect("the ledger rejects a repeated append", "stale", s.exchange(s.Ledgers[0]+"/v1/append", s.LedgerToken, body, nil))
		start(posters...)
		beforeTheVerdict()
	})
	for _, referee := range s.role("referee") {
		alerts := eventually(time.Minute, func() bool {
			return referee.metric("wrong_batch") == batch && referee.metric("challenges_upheld_total") > 0
		})
		s.observe("the referee alerts, and gives its verdict, before anybody challenges", alerts, "%s", referee.Name)
	}
	s.command(claim, 0, "Upheld", "challenge", "--cluster", s.path, "--batch", fmt.Sprint(batch))
	s.command(claim, 1, fmt.Sprintf(`"wrong_batch":%d`, batch), "audit", "--cluster", s.path, "--json")
}

// auditFlags needs a first batch that is final.
func (r *run) auditFlags() {
	const claim = "`audit` stops at --batch, resumes from --state, and exits with 2 if it cannot check"
	var first struct{ Root string }
	r.expect(claim, "ok", r.ask(0, 0, "/v1/batches/1", nil, &first))
	state := filepath.Join(*folder, "audit.state")
	r.command(claim, 0, `"root":"`+first.Root, "audit", "--cluster", r.path, "--json", "--batch", "1", "--state", state)
	saved := readFile(state)
	r.command(claim, 0, `"ok":true`, "audit", "--cluster", r.path, "--json", "--state", state)
	r.observe(claim, readFile(state) != saved, "the state file did not move on")
	r.command(claim, 2, "", "audit", "--ledger", r.Gateways[0])
}

// repeatsAcross holds a stream's request from before a halt against its repeats after it.
func (s *saboteur) repeatsAcross(halt, beforeRestart func()) {
	const claim = "during a halt a repeat gets its results, unless it is partly new, and the halt outlives a restart"
	request := func(txs string) []byte { return []byte(`{"stream":"halt","first":1,"txs":[` + txs + `]}`) }
	var original struct{ Results []Result }
	s.expect(claim, "ok", s.ask(0, 1, "/v1/transactions", request(payment), &original))
	halt()
	for _, restart := range []bool{false, true} {
		if restart {
			beforeRestart()
			s.crash("kill-everything", s.all, nil)
			s.awaitHealth()
			for _, p := range s.role("poster") {
				halted := eventually(serviceLimit, func() bool { return p.metric("halted_batch") > 0 })
				s.observe("after a restart each poster still shows the halt", halted, "%s", p.Name)
			}
		}
		for gateway := range s.Gateways {
			var again struct{ Results []Result }
			call := s.ask(gateway, 1, "/v1/transactions", request(payment), &again)
			s.observe(claim, call.Code == "ok" && slices.Equal(again.Results, original.Results), "%v %s", again, call.describe())
			s.expect(claim, "halted", s.ask(gateway, 1, "/v1/transactions", request(payment+","+payment), nil))
		}
	}
	s.observe(claim, len(s.record.Failures) == 0, "%q", s.record.Failures)
}

func (r *run) resumption() {
	const claim = "the nodes end with `up`, even if it is killed, and it resumes on the same ports"
	executed, nodes := r.readStatus().Executed, newSaboteur(r).all
	r.up.Process.Kill()
	r.up.Wait()
	r.observe(claim, eventually(serviceLimit, func() bool { return !slices.ContainsFunc(nodes, (*process).alive) }), "a node goes on")
	must(upCommand().Start())
	for gateway := range r.Gateways {
		var answer struct {
			Seq uint64 `json:",string"`
		}
		eventually(recoveryLimit, func() bool { return r.ask(gateway, 0, "/v1/query", []byte(`{"accounts":[1]}`), &answer).Code == "ok" })
		r.observe(claim, answer.Seq == executed, "it is at %d, not %d", answer.Seq, executed)
	}
}
