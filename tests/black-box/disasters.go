package main

// The steps of docs/operators/recovery.md. Each disaster strikes under load.
// The last moments may be lost, so the record is cut back to what was kept. All before and after must then be one history.

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// lossMax is the longest time before a disaster whose acknowledgements docs/operators/recovery.md allows to be lost.
const lossMax = 4 * time.Second

// uncertaintyMax is the same for what is kept but called uncertain. docs/limits.md says "250 ms or so".
const uncertaintyMax = time.Second

func disasters() (bool, error) {
	o, err := newOperator(firstMachines, func(*process) {})
	if err != nil {
		return false, err
	}
	everyDisk := func() []*process { return slices.Concat(o.role("sequencer"), o.role("archive")) }
	for i := range *rounds {
		var struck time.Duration
		var flags []string
		o.load(*rate, func() {
			o.awaitHealth()
			o.expectService("recovery: the venue serves and settles", fmt.Sprint("before disaster ", i))
			switch i % 4 {
			case 0:
				struck = o.strike("lost-every-disk", everyDisk())
			case 1:
				struck = o.strike("lost-most-sequencers", o.role("sequencer")[:2])
			case 2:
				struck, flags = o.restoreCopy(), []string{"--folders", "old"}
			default:
				struck = o.strike("lost-most-disks", slices.Concat(o.role("sequencer")[:2], o.role("archive")))
			}
			o.abandoned.Store(true)
		})
		o.finishFeeds(0)
		if err := o.recover(struck, []interruption{uninterrupted, interruptedAtFirst}[i%2], flags...); err != nil {
			return false, err
		}
	}
	return o.underLoad(func() {
		o.round(card{func() { o.crash("lost-every-archive", o.role("archive"), (*process).emptyDisk) }, true})
		o.expectService("recovery: the venue serves and settles", "after every archive was emptied")
		o.round(card{o.takeStoreAway, true})
	})
}

// statedFolders tells `recover` the truth about the sequencers' folders, as docs/operators/recovery.md#folders-that-may-be-old asks.
func statedFolders() (bool, error) {
	o, err := newOperator(firstMachines, func(*process) {})
	if err != nil {
		return false, err
	}
	for _, age := range []string{"current", "old"} {
		var struck time.Duration
		o.load(*rate, func() {
			o.awaitHealth()
			o.expectService("recovery: the venue serves and settles", "before the folders are "+age)
			if age == "current" {
				struck = o.strike("lost-every-archive", o.role("archive"))
			} else {
				struck = o.restoreCopy()
			}
			o.abandoned.Store(true)
		})
		o.finishFeeds(0)
		if err := o.recover(struck, uninterrupted, "--folders", age); err != nil {
			return false, err
		}
	}
	return o.underLoad(func() { o.expectService("recovery: the venue serves and settles", "afterwards") })
}

func (o *operator) expectNothingLost(kept uint64) {
	const claim = "recovery: with current folders nothing is lost, and the keys stay"
	o.observe(claim, kept >= o.acknowledged.Load(), "%d of %d", kept, o.acknowledged.Load())
	for broker := range o.Keys {
		call := o.ask(o.anyGateway(), broker, "/v1/status", nil, nil)
		o.observe(claim, call.Code == "ok", "broker %d %s", broker, call.describe())
	}
}

// takeStoreAway puts a plain file in the place of the store's folder, in one step, so that nobody can make a new folder there.
func (o *operator) takeStoreAway() {
	const claim, absence = "store: while it is away trading goes on, and it catches up afterwards", 8 * time.Second
	away := o.store + "-away"
	exchange := func() { must(unix.Renameat2(unix.AT_FDCWD, o.store, unix.AT_FDCWD, away, unix.RENAME_EXCHANGE)) }
	must(os.WriteFile(away, nil, 0o600))
	o.storeInPlace.Lock()
	exchange()
	began := o.now()
	o.crash("kill", o.role("archive")[:1], nil)
	time.Sleep(absence)
	for gateway := range o.Gateways {
		o.observe(claim, eventually(serviceLimit, func() bool { return o.serves(gateway) }), "gateway %d does not serve", gateway)
	}
	exchange()
	o.storeInPlace.Unlock()
	o.note("store-away", began, nil)
	o.expectService(claim, "afterwards")
}

// venue is every node but the ledgers.
func (o *operator) venue() []*process {
	return slices.DeleteFunc(slices.Clone(o.all), func(p *process) bool { return p.Role == "ledger" })
}

func (o *operator) strike(kind string, lost []*process) time.Duration {
	sleepBetween(0, 1000)
	o.readStatus() // for its `backed_up`
	return o.destroy(kind, lost)
}

func (o *operator) destroy(kind string, lost []*process) time.Duration {
	struck := o.now()
	kill(o.venue()...)
	for _, p := range lost {
		p.emptyDisk()
	}
	o.note(kind, struck, lost)
	return struck
}

// restoreCopy puts an earlier copy back on every node but the ledgers, and starts them while the brokers go on sending.
func (o *operator) restoreCopy() time.Duration {
	const claim, trialTime = "a restored copy: nothing is acknowledged or read, and /health says why", 12 * time.Second
	venue, began := o.venue(), o.now()
	o.without("copy-disks", venue, func() {
		for _, p := range venue {
			p.copyDisk()
		}
	})
	o.awaitHealth()
	keep(o.run, &o.record.Troubled, Span{began, o.now()})
	o.expectService("recovery: the venue serves and settles", "after the copy")
	struck := o.now()
	kill(venue...)
	for _, p := range venue {
		p.oldDisk()
	}
	restored := o.now()
	start(venue...)
	time.Sleep(trialTime)
	for _, p := range slices.Concat(o.role("gateway"), o.role("sequencer")) {
		var text []byte
		if response, err := o.client.Get(p.URL + "/health"); err == nil {
			text, _ = io.ReadAll(response.Body)
			response.Body.Close()
		}
		o.observe(claim, !o.healthy(p) && strings.Contains(string(text), "keelhaul recover"), "%s: %s", p.Name, text)
	}
	kill(venue...)
	o.lock.Lock()
	written := slices.IndexFunc(o.record.Attempts, func(a Attempt) bool { return a.Start > restored && a.Code == "ok" })
	read := slices.IndexFunc(o.record.Queries, func(q Query) bool { return q.Start > restored && q.Code == "ok" })
	o.lock.Unlock()
	o.observe(claim, written < 0 && read < 0, "attempt %d and query %d were answered", written, read)
	o.note("restored-copy", struck, nil)
	return struck
}

// An interruption says how often `keelhaul recover` is started and killed, at ever later moments. Those runs take over,
// or nearly all would be killed while they look for a live venue.
type interruption int

const (
	uninterrupted       interruption = iota
	interruptedAtFirst               // within its first second, and then it runs as usual
	interruptedToTheEnd              // until one finishes, and so in every part of its work
)

func (o *operator) runRecover(office string, how interruption, flags []string) ([]byte, error) {
	arguments := []string{"recover", "--confirm", "--dir", office}
	live := func(life time.Duration) (output []byte, wasKilled bool, err error) {
		var said bytes.Buffer
		command := exec.Command(*program, append(arguments, "--take-over")...)
		command.Stdout, command.Stderr = &said, &said
		must(command.Start())
		time.AfterFunc(life, func() { command.Process.Kill() })
		if err = command.Wait(); err != nil {
			o.note("recover-interrupted", o.now(), nil)
		}
		return said.Bytes(), !command.ProcessState.Exited(), err
	}
	for life := 5*time.Millisecond + rand.N(10*time.Millisecond); how == interruptedToTheEnd; life += life / 2 {
		if output, wasKilled, err := live(life); !wasKilled {
			return output, err
		}
	}
	for life := 10 * time.Millisecond; how == interruptedAtFirst && life < time.Second; life *= 2 {
		if _, _, err := live(life); err == nil {
			break
		}
	}
	return exec.Command(*program, append(arguments, flags...)...).CombinedOutput()
}

// recover goes by the row "recover from a disaster", and then does the brokers' part.
func (o *operator) recover(struck time.Duration, how interruption, flags ...string) error {
	office := filepath.Join(*folder, "venue")
	at := func(p *process) string { return filepath.Join(office, "data", p.Name) }
	must(os.MkdirAll(filepath.Join(office, "data"), 0o700))
	holders := slices.DeleteFunc(o.venue(), func(p *process) bool { return !slices.Contains(diskRoles, p.Role) })
	hasLog := false
	for _, p := range holders {
		isLeft := os.Rename(p.DataDir, at(p)) == nil
		hasLog = hasLog || isLeft && p.Role == "sequencer"
	}
	relic := o.all[slices.IndexFunc(o.all, func(p *process) bool { return p.Role == "resolver" })]
	relicConfig := relic.config
	output, err := o.runRecover(office, how, flags)
	if err != nil {
		return fmt.Errorf("recover: %s", output)
	}
	o.say("%.400s", output)
	for _, p := range holders {
		must(os.Rename(at(p), p.DataDir))
	}
	kill(o.all...)
	for _, p := range o.all {
		p.config = install(p.node, "venue", p.host()).config
	}
	// The clerks wait, so that the log's end shows what was kept.
	clerks := slices.DeleteFunc(slices.Clone(o.all), func(p *process) bool { return p.Role != "clerk" })
	o.all = o.allBut(clerks)
	start(o.all...)
	successor, err := newRun(filepath.Join(office, "cluster.json"))
	if err != nil {
		return err
	}
	olderKeys := maps.Clone(o.Keys)
	o.Keys[0] = successor.Keys[0]
	o.trust(successor.path)
	var answer struct {
		Seq uint64 `json:",string"`
	}
	if !o.awaitHealth() || !eventually(recoveryLimit, func() bool { return o.ask(0, 0, "/v1/query", []byte(`{"accounts":[1]}`), &answer).Code == "ok" }) {
		return fmt.Errorf("the venue does not serve after `recover`")
	}
	o.all = append(o.all, clerks...)
	start(clerks...)
	said := strings.Contains(strings.ReplaceAll(string(output), ",", ""), fmt.Sprint(answer.Seq))
	o.observe("recovery: it reports the last transaction that it kept", said, "%d: %s", answer.Seq, output)
	recovery, latest := Recovery{Kept: answer.Seq, HadLog: hasLog}, o.requestsSince(struck-keepRequestsFor)
	for _, status := range o.record.Statuses {
		recovery.BackedUp = max(recovery.BackedUp, status.BackedUp)
	}
	if slices.Contains(flags, "current") {
		o.expectNothingLost(answer.Seq)
	} else {
		recovery.Notices = o.tryOlderKeys(olderKeys, latest)
		recovery.Reported = o.renewKeys(answer.Seq, struck)
	}
	for gateway := range o.Gateways {
		o.noteAbsence(gateway, Span{struck, o.now()})
	}
	o.expectFenced(relic, relicConfig)
	keep(o.run, &o.record.Troubled, Span{struck, o.now()})
	recovery.Span = Span{struck, o.now()}
	keep(o.run, &o.record.Recoveries, recovery)
	o.forgetBeyond(answer.Seq, struck)
	o.resend(latest)
	return nil
}

// tryOlderKeys gives what each gateway tells each key, when that asks for the status and when it repeats its last request.
func (o *operator) tryOlderKeys(keys map[uint32]string, latest map[uint32][]submission) (notices []Notice) {
	note := func(try func() Call) {
		var call Call
		eventually(recoveryLimit, func() bool { call = try(); return call.HTTP != 0 && call.HTTP != 503 })
		notices = append(notices, *cmp.Or(call.Notice, &Notice{Generation: call.describe()}))
	}
	for broker, key := range keys {
		for gateway, url := range o.Gateways {
			note(func() Call { return o.exchange(url+"/v1/status", key, nil, nil) })
			if requests := latest[broker]; len(requests) > 0 {
				note(func() Call { return o.submitJSON(gateway, key, requests[len(requests)-1]).Call })
			}
		}
	}
	return notices
}

// renewKeys does for every broker as docs/brokers/after-a-recovery.md says. No client runs meanwhile.
func (o *operator) renewKeys(kept uint64, struck time.Duration) (reported Notice) {
	const claim = "recovery: an older key is told what was kept, and can be renewed"
	var status struct{ Generation string }
	eventually(recoveryLimit, func() bool { return o.ask(0, 0, "/v1/status", nil, &status).Code == "ok" })
	body, renewed := fmt.Appendf(nil, `{"generation":%q}`, status.Generation), make([]struct{ Key string }, len(o.Keys))
	var report struct {
		Generation  string
		Kept        uint64 `json:"kept_through"`
		Certain     uint64 `json:"certain_through"`
		MayBeStruck bool   `json:"may_keep_struck"`
		Lost        string `json:"may_have_lost"`
	}
	paths, _ := filepath.Glob(filepath.Join(*folder, "venue", "recovery-*", "report.json"))
	found := slices.ContainsFunc(paths, func(path string) bool {
		return json.Unmarshal([]byte(readFile(path)), &report) == nil && report.Generation == status.Generation
	})
	doubtsTooMuch := slices.ContainsFunc(o.record.Attempts, func(a Attempt) bool { return a.lastSeq() > report.Certain && struck-a.End > uncertaintyMax })
	o.observe("recovery: only the last moments are uncertain", found && report.Kept == kept && report.Certain <= kept && !doubtsTooMuch, "%+v", report)
	o.observe("recovery: all that is kept is certain, unless a strike may be lost", report.Certain == kept || report.MayBeStruck, "%+v", report)
	const held = "recovery: no key is renewed before the venue's approval"
	o.observe(held, report.Lost == "revocations", "%+v", report)
	o.expect(held, "forbidden", o.ask(0, 1, "/v1/keys/renew", body, nil))
	o.expect(held, "ok", o.ask(0, 0, "/v1/keys/approve", body, nil))
	var renewals sync.WaitGroup
	for broker := uint32(1); broker < uint32(len(o.Keys)); broker++ {
		renewals.Go(func() {
			refusal := o.ask(o.anyGateway(), broker, "/v1/status", nil, nil)
			o.observe(claim, refusal.Code == "recovered" && strings.Contains(refusal.Message, fmt.Sprintf("up to %d,", report.Certain)), "%s", refusal.describe())
			renewal := o.ask(o.anyGateway(), broker, "/v1/keys/renew", body, &renewed[broker])
			o.observe(claim, renewal.Code == "ok", "%s", renewal.describe())
		})
	}
	renewals.Wait()
	for broker := 1; broker < len(renewed); broker++ {
		o.Keys[uint32(broker)] = renewed[broker].Key
	}
	return Notice{report.Generation, report.Certain}
}

// expectFenced starts a node from its file as it was before the recovery, in the place of its successor.
func (o *operator) expectFenced(p *process, config string) {
	kill(p)
	p.writeConfig(config)
	start(p)
	o.expectShutOut(p, "a node from before the recovery")
	p.writeConfig(p.config)
	start(p)
	o.awaitHealth()
}

// forgetBeyond takes out of the record what clients were told of the transactions that were lost. No client runs meanwhile.
func (o *operator) forgetBeyond(kept uint64, struck time.Duration) {
	r, loss := o.record, time.Duration(0)
	for i := range r.Attempts {
		if a := &r.Attempts[i]; a.lastSeq() > kept {
			loss = max(loss, struck-a.End)
			a.Code, a.HTTP, a.Results, a.Legs, a.Lost = "outcome_unknown", 504, nil, nil, true
		}
	}
	o.say("kept %d of %d acknowledged, and lost the last %v", kept, o.acknowledged.Load(), loss)
	o.acknowledged.Store(kept)
	r.Log = r.Log[:min(uint64(len(r.Log)), kept)]
	r.Queries = slices.DeleteFunc(r.Queries, func(q Query) bool { return q.Seq > kept })
	r.Looks = slices.DeleteFunc(r.Looks, func(l Look) bool { return l.Seq > kept })
	r.Pages = slices.DeleteFunc(r.Pages, func(p Page) bool { return p.Next > kept+1 })
	r.Statements = slices.DeleteFunc(r.Statements, func(s Statement) bool { return s.To > kept })
	r.Lookups = slices.DeleteFunc(r.Lookups, func(l Lookup) bool { return l.Entry.Seq > kept })
	// A batch's seal can be lost even if its transactions are kept, and then it is sealed anew.
	lately := Span{struck - lossMax, o.now()}
	r.Statuses = slices.DeleteFunc(r.Statuses, func(s Status) bool { return s.overlaps(lately) })
	r.Proofs = slices.DeleteFunc(r.Proofs, func(p Proof) bool { return p.overlaps(lately) })
	for i := range r.Feeds {
		feed := &r.Feeds[i]
		feed.Next, feed.Balances = min(feed.Next, kept+1), nil
		feed.Seen = slices.DeleteFunc(feed.Seen, func(s Sighting) bool { return uint64(s.Seq) > kept })
	}
}
