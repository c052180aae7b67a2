package main

// The store's Parquet files, read with a library that shares nothing with their writer, and audits that start from its snapshots.

import (
	"encoding/json"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"github.com/parquet-go/parquet-go"

	"keelhaul/independent-check/model"
)

// eachTableFile opens what `TABLE/**/*.parquet` matches, in the order of the names.
func (r *run) eachTableFile(table string, read func(*parquet.File)) {
	filepath.WalkDir(filepath.Join(r.store, table), func(path string, _ fs.DirEntry, _ error) error {
		if !strings.HasSuffix(path, ".parquet") {
			return nil
		}
		file, err := os.Open(path)
		var opened *parquet.File
		if err == nil {
			defer file.Close()
			info, _ := file.Stat()
			opened, err = parquet.OpenFile(file, info.Size())
		}
		if err != nil {
			r.observe("store: a file appears whole, and stays", false, "%s: %v", path, err)
			return nil
		}
		read(opened)
		return nil
	})
}

// countStored counts the rows as a query would find them at this moment.
func (r *run) countStored() {
	r.storeInPlace.Lock()
	defer r.storeInPlace.Unlock()
	count := StoreCount{Stored: r.readStatus().Stored}
	r.eachTableFile("transactions", func(file *parquet.File) { count.Transactions += uint64(file.NumRows()) })
	r.eachTableFile("legs", func(file *parquet.File) { count.Legs += uint64(file.NumRows()) })
	keep(r, &r.record.StoreCounts, count)
}

// eachRow gives the values of some columns of each row of a table.
func (r *run) eachRow(table string, columns []string, visit func([]parquet.Value)) {
	buffer, picked := make([]parquet.Row, 1024), make([]parquet.Value, len(columns))
	r.eachTableFile(table, func(file *parquet.File) {
		var places []int
		for _, name := range columns {
			column, found := file.Schema().Lookup(name)
			if !r.observe("store: the tables have the documented columns", found, "%s lacks %s", table, name) {
				return
			}
			places = append(places, column.ColumnIndex)
		}
		for _, group := range file.RowGroups() {
			rows := group.Rows()
			for err := error(nil); err == nil; { // an error before the end shows as missing rows
				var count int
				count, err = rows.ReadRows(buffer)
				for _, row := range buffer[:count] {
					for i, place := range places {
						picked[i] = row[place]
					}
					visit(picked)
				}
			}
			rows.Close()
		}
	})
}

func storedNumber(value parquet.Value) uint64 {
	switch {
	case value.IsNull():
		return model.Nobody
	case value.Kind() == parquet.Int32:
		return uint64(value.Uint32())
	}
	return value.Uint64()
}

func digestRow(time int64, op string, by uint64, status string, amount uint64) uint32 {
	return uint32(digest(0).addText(op).addText(status).add(uint64(time), by, amount))
}

// readStore keeps a digest of each row of the transactions, and of each run of legs that have the same `seq`.
func (r *run) readStore() {
	store := &Store{}
	r.eachRow("transactions", []string{"seq", "time", "op", "by", "status", "amount"}, func(v []parquet.Value) {
		row := digestRow(v[1].Int64(), string(v[2].ByteArray()), storedNumber(v[3]), string(v[4].ByteArray()), storedNumber(v[5]))
		store.Transactions = append(store.Transactions, StoredRow{uint32(storedNumber(v[0])), row})
	})
	var legs digest
	r.eachRow("legs", []string{"seq", "kind", "from_account", "to_account", "asset", "amount"}, func(v []parquet.Value) {
		if seq := uint32(storedNumber(v[0])); len(store.Legs) == 0 || store.Legs[len(store.Legs)-1].Seq != seq {
			store.Legs, legs = append(store.Legs, StoredRow{Seq: seq}), 0
		}
		legs = legs.addLeg(model.Leg{Kind: string(v[1].ByteArray()), From: storedNumber(v[2]), To: storedNumber(v[3]),
			Asset: uint32(storedNumber(v[4])), Amount: storedNumber(v[5])})
		store.Legs[len(store.Legs)-1].Digest = uint32(legs)
	})
	r.record.Store = store
}

func (r *run) collectStore(last uint64) {
	if !eventually(settlementLimit, func() bool { return r.readStatus().Stored >= last }) {
		r.fail("after %v the store has %d of %d", settlementLimit, r.readStatus().Stored, last)
	}
	if r.store != "" {
		r.readStore()
		r.say("read the store")
	}
}

func (r *run) audit(flags ...string) (audit Audit, code int) {
	command := exec.Command(r.program, append([]string{"audit", "--json", "--cluster", r.path}, flags...)...)
	var complaint strings.Builder
	command.Stderr = &complaint
	output, err := command.Output()
	if json.Unmarshal(output, &audit) != nil || err != nil {
		audit.Ok, audit.Reason = false, fmt.Sprintf("%s %s (%v)", output, &complaint, err)
	}
	return audit, command.ProcessState.ExitCode()
}

// auditFromSnapshots checks single batches of the final chain, from a gateway's snapshots and from the store's.
func (r *run) auditFromSnapshots(published uint64) {
	sources := []string{r.Gateways[r.anyGateway()], "file://" + r.store}
	var last Audit
	for _, source := range sources {
		for _, batch := range []uint64{1 + rand.Uint64N(published), published} {
			last, _ = r.audit("--batch", fmt.Sprint(batch), "--snapshot", source)
			keep(r, &r.record.BatchAudits, BatchAudit{batch, last})
		}
	}
	if last.FirstBatch > 1 {
		r.auditFalseSnapshot(published)
	}
}

// auditFalseSnapshot offers an audit, under the header of each snapshot, the state of the one before it. Every part has its true hash.
func (r *run) auditFalseSnapshot(batch uint64) {
	forged := r.store + "-forged"
	defer os.RemoveAll(forged)
	must(os.CopyFS(filepath.Join(forged, "snapshots/manifests"), os.DirFS(filepath.Join(r.store, "snapshots/manifests"))))
	manifests, _ := filepath.Glob(filepath.Join(forged, "snapshots/manifests/*/*.json"))
	if len(manifests) < 2 {
		return
	}
	partsOf := func(store, manifest string) string {
		return filepath.Join(store, "snapshots/parts", strings.TrimSuffix(filepath.Base(manifest), ".json"))
	}
	contents := make([]map[string]json.RawMessage, len(manifests))
	var states []json.RawMessage
	for i, path := range manifests {
		must(json.Unmarshal([]byte(readFile(path)), &contents[i]))
		states = append(states, contents[i]["state"])
	}
	must(os.MkdirAll(filepath.Join(forged, "snapshots/parts"), 0o700))
	for i, path := range manifests {
		other := (i + len(manifests) - 1) % len(manifests)
		contents[i]["state"] = states[other]
		text, _ := json.Marshal(contents[i])
		must(os.WriteFile(path, text, 0o600))
		must(os.Symlink(partsOf(r.store, manifests[other]), partsOf(forged, path)))
	}
	audit, code := r.audit("--batch", fmt.Sprint(batch), "--snapshot", "file://"+forged)
	r.observe("snapshots: one that holds another state is refused for its root", code == 2 && strings.Contains(audit.Reason, "root"), "exit code %d: %+v", code, audit)
}
