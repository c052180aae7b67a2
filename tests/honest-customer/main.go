// The honest customer offers a venue a market's traffic, records every answer, and holds that record against the promises.
package main

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/gob"
	"flag"
	"io"
	"log"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/segmentio/encoding/json"
)

var (
	clusterFile = flag.String("cluster", "cluster.json", "the venue's cluster.json")
	program     = flag.String("keelhaul", "keelhaul", "the program")
	dir         = flag.String("dir", ".", "the folder of the records, and of the compiled rules")
	seed        = flag.Uint64("seed", 1, "seeds the traffic and the faults")
	accounts    = flag.Int("accounts", 3_000_000, "load: the market's accounts")
	rate        = flag.Float64("rate", 80_000, "load: transactions of the market a second; a twentieth more are the customer's own")
	seconds     = flag.Int("seconds", 60, "load, faults: for how long")
	kind        = flag.String("kind", "usual", "usual, rough, pools or disaster, as README.md describes them")
	segmentSize = flag.Uint64("segment", 2_500_000, "follow: how many transactions are replayed at a time")
	gentle      = flag.Int("gentle", 0, "judge: the load's first seconds, in which at most one machine was faulty at a time")
	falsify     = flag.Bool("falsify", false, "judge: also put lies into the record, each of which must be found")
)

var cluster struct {
	Gateways, Ledgers []string
	Keys              map[int]string
	CA                string
	MonitoringCA      string `json:"monitoring_ca"` // for the nodes' health, and the ledgers
	Nodes             []node
}

type node struct {
	Name, Role, URL string
	Pid             int
	Command         []string
	DataDir         string `json:"data_dir"`
}

func main() {
	flag.Parse()
	if flag.Arg(0) == "judge" {
		judge()
		return
	}
	command := map[string]func(){"load": load, "follow": follow, "faults": faults}[flag.Arg(0)]
	if command == nil {
		log.Fatal("usage: honest-customer [FLAGS] load|follow|faults|judge")
	}
	check(json.Unmarshal(must(os.ReadFile(*clusterFile)), &cluster))
	command()
}

func check(err error) {
	if err != nil {
		log.Panic(err)
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}

func inDir(name string) string { return filepath.Join(*dir, name) }

func keelhaul(arguments ...string) *exec.Cmd {
	command := exec.Command(*program, arguments...)
	command.Stderr = os.Stderr
	return command
}

func save(name string, record any) {
	file := must(os.Create(inDir(name)))
	check(gob.NewEncoder(file).Encode(record))
	check(file.Close())
}

func restore(name string, record any) {
	check(gob.NewDecoder(bufio.NewReader(must(os.Open(inDir(name))))).Decode(record))
}

// A caller is one key with connections of its own.
type caller struct {
	key    string
	client *http.Client
}

func newCaller(key string) *caller {
	if *kind == "pools" && key != "" {
		return &caller{key, &http.Client{Timeout: 6 * time.Second, Transport: &http.Transport{MaxIdleConnsPerHost: 4}}}
	}
	authorities, protocols := x509.NewCertPool(), new(http.Protocols)
	authorities.AppendCertsFromPEM([]byte(cluster.CA))
	if key == "" {
		authorities.AppendCertsFromPEM([]byte(cluster.MonitoringCA))
	}
	protocols.SetHTTP1(key == "") // Only gateways promise HTTP/2.
	protocols.SetHTTP2(true)
	protocols.SetUnencryptedHTTP2(true)
	return &caller{key, &http.Client{Timeout: 6 * time.Second, Transport: &http.Transport{
		Protocols: protocols, TLSClientConfig: &tls.Config{RootCAs: authorities}, MaxConnsPerHost: 1,
		DialContext: (&net.Dialer{Timeout: 2 * time.Second}).DialContext, TLSHandshakeTimeout: 3 * time.Second,
		HTTP2: &http.HTTP2Config{SendPingTimeout: 3 * time.Second, PingTimeout: 3 * time.Second},
	}}}
}

// call makes a GET, or with a body a POST. The error is nil if any whole answer came, a refusal too.
func (c *caller) call(url string, body []byte, reply any) (status int, err error) {
	method := http.MethodGet
	if body != nil {
		method = http.MethodPost
	}
	request := must(http.NewRequest(method, url, bytes.NewReader(body)))
	request.Header.Set("Authorization", "Bearer "+c.key)
	request.Header.Set("Content-Type", "application/json")
	response, err := c.client.Do(request)
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if err != nil {
		return 0, err
	}
	return response.StatusCode, json.Unmarshal(text, reply)
}

func (c *caller) isHealthy(url string) bool {
	response, err := c.client.Get(url + "/health")
	return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
}

// insist asks the servers in turn until one succeeds. Five minutes without success fail the check.
func insist[T any](c *caller, servers []string, turn int, path string, body []byte) T {
	for start := time.Now(); ; turn++ {
		var reply T
		status, err := c.call(servers[turn%len(servers)]+path, body, &reply)
		if err == nil && status/100 == 2 {
			return reply
		} else if time.Since(start) > 5*time.Minute {
			log.Fatalf("BROKEN: %s is not served: %d %v", path, status, err)
		}
		time.Sleep(100 * time.Millisecond)
	}
}
