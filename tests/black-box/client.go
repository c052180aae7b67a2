package main

// A plain HTTP client. It never sends anything again by itself, so the record has every attempt.

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/segmentio/encoding/json"
)

const patience = 8 * time.Second // well past the promised 5

const dialTimeout = 2 * time.Second

type node struct {
	Name, Role, URL string
	Address         string
	Pid             int
	DataDir         string `json:"data_dir"`
	Command         []string
}

type clusterFile struct {
	Gateways, Ledgers []string
	Keys              map[uint32]string
	LedgerToken       string `json:"-"` // from the plan.json beside it, if there is one
	SigningSeed       string `json:"-"` // likewise
	Nodes             []*node
}

// A run is a cluster, and the record that is being made of it.
type run struct {
	clusterFile
	path, program  string
	storeInPlace   sync.Mutex // held while the store is counted, or is away
	store          string     // the folder of the store, if it is in reach
	up             *exec.Cmd  // if `keelhaul up` runs the cluster
	client, http2  *http.Client
	ownConnections sync.Map                      // each key's *http.Client, in a market
	setUpLines     int                           // how many of the workload's lines are its set-up
	published      uint64                        // the last transaction that was published for good when the ledger was read back
	pythonTrusts   atomic.Pointer[x509.CertPool] // the authorities with which the Python client was last started
	follower       *exec.Cmd
	authorities    atomic.Pointer[x509.CertPool]
	acknowledged   atomic.Uint64           // the highest sequence number so far
	featureLevel   atomic.Uint32           // what the venue sets in each surge
	levelKnown     atomic.Uint32           // the highest feature level that the nodes know
	catalog        atomic.Pointer[catalog] // as the calendar last read it
	clerical       sync.Map                // a Chunk for each Sighting of a transaction of the clerks
	stopping       atomic.Bool
	abandoned      atomic.Bool    // the writers give up even the requests whose outcome they do not know
	lingering      sync.WaitGroup // what collect has left running
	finishFeeds    func(last uint64)
	lock           sync.Mutex // guards record, and Ledgers, as one may be replaced
	record         *Record
}

func newRun(path string) (*run, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	r := &run{path: path, program: *program, store: *store}
	var plan struct {
		StoreKey string `json:"store_key"`
		Secrets  struct {
			LedgerToken string `json:"ledger_token"`
			SigningSeed string `json:"signing_seed"`
		}
	}
	if secrets, err := os.ReadFile(filepath.Join(filepath.Dir(path), "plan.json")); err == nil {
		must(json.Unmarshal(secrets, &plan))
		r.LedgerToken, r.SigningSeed = plan.Secrets.LedgerToken, cmp.Or(plan.Secrets.SigningSeed, firstSigningSeed(plan.StoreKey))
	}
	if err := json.Unmarshal(text, &r.clusterFile); err != nil {
		return nil, err
	}
	r.trust(path)
	r.levelKnown.Store(4)
	r.catalog.Store(&catalog{today: firstDay})
	r.client = &http.Client{Timeout: patience, Transport: &http.Transport{
		DialContext:         (&net.Dialer{Timeout: dialTimeout}).DialContext,
		DialTLSContext:      r.dialTLS("http/1.1"),
		MaxIdleConnsPerHost: 1024,
		IdleConnTimeout:     time.Second, // so that no connection outlives a machine that lost power
	}}
	multiplexed := r.client.Transport.(*http.Transport).Clone()
	multiplexed.DialTLSContext = r.dialTLS("h2")
	multiplexed.Protocols = &http.Protocols{}
	multiplexed.Protocols.SetHTTP2(true)
	multiplexed.Protocols.SetUnencryptedHTTP2(true)
	r.http2 = &http.Client{Transport: multiplexed}
	r.record = &Record{World: World{Seed: *seed, PerBroker: uint32(max(*accounts/20000, 1) * 500), HasCalendar: *level == 4}, Pruning: *pruning, Honest: *workload != "",
		Began: time.Now(), Seen: map[[32]byte]LedgerEntry{}, Absences: map[int][]Span{}, Peaks: map[string]int{}, Pieces: map[int][]int{}}
	return r, nil
}

// trust takes the authorities of all nodes from a `cluster.json`, if it has any.
func (r *run) trust(path string) {
	var file struct {
		CA string `json:"monitoring_ca"`
	}
	must(json.Unmarshal([]byte(readFile(path)), &file))
	if pool := x509.NewCertPool(); pool.AppendCertsFromPEM([]byte(file.CA)) && !pool.Equal(r.authorities.Load()) {
		r.authorities.Store(pool)
	}
}

// dialTLS trusts the authorities of the moment, as they may change while requests are under way.
func (r *run) dialTLS(protocol string) func(context.Context, string, string) (net.Conn, error) {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		plain, err := (&net.Dialer{Timeout: dialTimeout}).DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		host, _, _ := net.SplitHostPort(address)
		return tls.Client(plain, &tls.Config{ServerName: host, RootCAs: r.authorities.Load(), NextProtos: []string{protocol}}), nil
	}
}

func (r *run) now() time.Duration { return time.Since(r.record.Began) }

func (r *run) say(format string, values ...any) {
	fmt.Printf("%7.2f  %s\n", r.now().Seconds(), fmt.Sprintf(format, values...))
}

// keep adds to one of the record's lists, and gives the index.
func keep[T any](r *run, list *[]T, item T) int {
	r.lock.Lock()
	defer r.lock.Unlock()
	*list = append(*list, item)
	return len(*list) - 1
}

func (r *run) fail(format string, values ...any) {
	r.say("FAILURE: "+format, values...)
	keep(r, &r.record.Failures, fmt.Sprintf("at %.1f s: ", r.now().Seconds())+fmt.Sprintf(format, values...))
}

// observe judges a claim on the spot, where the record would not show it later.
func (r *run) observe(claim string, kept bool, evidence string, values ...any) bool {
	o := Observation{Claim: claim, Kept: kept}
	if !kept {
		o.Evidence = fmt.Sprintf("at %.1f s: ", r.now().Seconds()) + fmt.Sprintf(evidence, values...)
	}
	keep(r, &r.record.Observations, o)
	return kept
}

func (r *run) anyGateway() int { return rand.IntN(len(r.Gateways)) }

func (r *run) ask(gateway int, broker uint32, path string, body []byte, answer any) Call {
	call := r.exchange(r.Gateways[gateway]+path, r.Keys[broker], body, answer)
	call.Server = gateway
	return call
}

// exchange is a POST if there is a body, and otherwise a GET.
func (r *run) exchange(url, key string, body []byte, answer any) Call {
	if body == nil {
		return r.request("GET", url, key, nil, answer)
	}
	return r.request("POST", url, key, body, answer)
}

func (r *run) request(method, url, key string, body []byte, answer any) Call {
	request, _ := http.NewRequest(method, url, nil)
	if body != nil {
		request, _ = http.NewRequest(method, url, bytes.NewReader(body))
		request.GetBody = nil
		request.Header.Set("Content-Type", "application/json")
	}
	if key != "" {
		request.Header.Set("Authorization", "Bearer "+key)
	}
	call := Call{Span: Span{Start: r.now()}, Code: "ok"}
	var text []byte
	client := r.client
	if r.record.Honest && body != nil {
		client = r.connectionsOf(key)
	}
	response, err := client.Do(request)
	if err == nil {
		text, err = io.ReadAll(response.Body)
		response.Body.Close()
	}
	call.End = r.now()
	var network *net.OpError
	var refusal struct {
		Error struct {
			Code, Message, Share string
			Fits                 int
			Notice
		}
	}
	switch {
	case errors.As(err, &network) && network.Op == "dial":
		call.Code = notConnected
	case err != nil:
		call.Code, call.Message = noAnswer, err.Error()
	case response.StatusCode == 200:
		if call.HTTP = 200; answer != nil && json.Unmarshal(text, answer) != nil {
			call.Code, call.Message = garbled, fmt.Sprintf("%.200s", text)
		}
	default:
		call.HTTP, call.Code, call.Message = response.StatusCode, garbled, fmt.Sprintf("%.200s", text)
		isLedger := strings.HasSuffix(url, "/v1/append") || strings.HasSuffix(url, "/v1/notes") // which promises no Retry-After
		if json.Unmarshal(text, &refusal) == nil && (call.HTTP != 429 || isLedger || response.Header.Get("Retry-After") != "") {
			call.Code, call.Message = intern(refusal.Error.Code), intern(refusal.Error.Message)
			call.Share, call.Fits = intern(refusal.Error.Share), refusal.Error.Fits
			if call.Code == "recovered" {
				call.Notice = &refusal.Error.Notice
			}
		}
	}
	return call
}

// eventually waits for a condition, and says whether it came in time.
func eventually(limit time.Duration, condition func() bool) bool {
	for deadline := time.Now().Add(limit); !condition(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}

// repeat does something again and again, until the load stops.
func (r *run) repeat(gap time.Duration, action func()) {
	for ; !r.stopping.Load(); time.Sleep(gap) {
		action()
	}
}
