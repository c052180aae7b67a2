package main

// "If a node's file is stolen" of docs/operators/security.md and "Clients" of crates/platform/runtime/README.md, under load. The victim is a gateway that the load does not use.

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"time"
)

func thefts() (bool, error) {
	return operate(firstMachines, func(*process) {}, func(o *operator) []func() {
		o.machines += "127.0.1.3 gateway executor resolver poster\n"
		neighbours := o.deploy()
		start(neighbours...)
		o.awaitHealth()
		i := slices.IndexFunc(neighbours, func(p *process) bool { return p.Role == "gateway" })
		gateway := neighbours[i]
		neighbours = slices.Delete(neighbours, i, i+1)
		return []func(){func() { o.stealCertificates(gateway, neighbours) }, func() { o.stealFile(gateway, neighbours[0]) }, o.rotateAmidFailures}
	})
}

// stealCertificates answers on a gateway's port with the certificate of each other node on its machine.
func (o *operator) stealCertificates(gateway *process, neighbours []*process) {
	const claim = "theft: no client shows its key to a node's certificate, unless that is a gateway's"
	o.without("stolen-certificates", []*process{gateway}, func() {
		for _, p := range append(neighbours, gateway) {
			for client, fooled := range o.lure(gateway, p.config) {
				o.observe(claim, fooled == (p == gateway), "%s, shown the certificate of %s, gave its key: %t", client, p.Name, fooled)
			}
		}
	})
}

var pemField = regexp.MustCompile(`(?ms)^(?:certificate|key) = """\n(.*?)"""`)

// lure says of each client whether it sent a key to the holder of a node's file, who listens in a gateway's place.
func (o *operator) lure(gateway *process, config string) map[string]bool {
	fields := pemField.FindAllStringSubmatch(config, 2)
	certificate, err := tls.X509KeyPair([]byte(fields[0][1]), []byte(fields[1][1]))
	must(err)
	listener, err := tls.Listen("tcp", strings.TrimPrefix(gateway.URL, "https://"), &tls.Config{Certificates: []tls.Certificate{certificate}, NextProtos: []string{"h2", "http/1.1"}})
	must(err)
	var heard atomic.Bool
	thief := http.Server{ErrorLog: log.New(io.Discard, "", 0), Handler: http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		heard.CompareAndSwap(false, request.Header.Get("Authorization") != "")
		w.WriteHeader(http.StatusServiceUnavailable)
	})}
	go thief.Serve(listener)
	defer thief.Close()

	file := filepath.Join(*folder, "one-gateway.json")
	only := fmt.Sprintf(`"gateways": [%q]`, gateway.URL)
	must(os.WriteFile(file, []byte(regexp.MustCompile(`"gateways": \[[^]]*]`).ReplaceAllLiteralString(readFile(o.path), only)), 0o600))
	briefly := func(words ...string) func() {
		return func() {
			limit, cancel := context.WithTimeout(context.Background(), 3*time.Second)
			defer cancel()
			command := exec.CommandContext(limit, words[0], words[1:]...)
			command.Env = append(os.Environ(), "PYTHONPATH=../../clients/python/src")
			command.Run()
		}
	}
	fooled := map[string]bool{}
	for client, call := range map[string]func(){
		"a broker with ca.pem": func() { o.callTrusting(o.brokersAuthorities(), gateway) },
		"`keelhaul status`":    briefly(o.program, "status", "--cluster", file),
		"the Python client":    briefly("python3", "-Bc", "import keelhaul, sys; keelhaul.Client.from_cluster_file(sys.argv[1], broker=1, timeout=1).query([7])", file),
	} {
		call()
		fooled[client] = heard.Swap(false)
	}
	return fooled
}

func (o *operator) brokersAuthorities() string {
	return readFile(filepath.Join(*folder, "venue", "ca.pem"))
}

// callTrusting asks for the status on a new connection, as a broker who has been given this `ca.pem`.
func (o *operator) callTrusting(pem string, gateway *process) error {
	authorities := x509.NewCertPool()
	authorities.AppendCertsFromPEM([]byte(pem))
	_, err := o.callAsBroker(&http.Client{Timeout: patience, Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: authorities}, DisableKeepAlives: true}}, gateway, "/v1/query", `{"accounts":[]}`)
	return err
}

// callAsBroker leaves nothing in the record.
func (o *operator) callAsBroker(client *http.Client, gateway *process, path, body string) (status int, err error) {
	request, _ := http.NewRequest("POST", gateway.URL+path, strings.NewReader(body))
	request.Header = http.Header{"Content-Type": {"application/json"}, "Authorization": {"Bearer " + o.Keys[1]}}
	response, err := client.Do(request)
	if err != nil {
		return 0, err
	}
	return response.StatusCode, response.Body.Close()
}

// stealFile replaces a gateway's machine. The thief runs the old file on the old one: as it is, with the new address, and with the key
// of a node that is still listed. The record lacks what is sent through it, so the log would show that as never sent.
func (o *operator) stealFile(old, listed *process) {
	const claim = "theft: neither a replaced gateway's file nor another role's key makes a gateway"
	kill(old)
	o.machines = strings.Replace(o.machines, old.host()+" gateway ", "127.0.1.13 gateway\n"+old.host()+" ", 1)
	successor := o.deploy()[0]
	start(successor)
	o.awaitHealth()
	moved := strings.Replace(old.config, old.Address, successor.Address, 1)
	fingerprint := func(p *process) string {
		return regexp.MustCompile(`(?m)^` + p.Name + ` = \[.*$`).FindString(old.config + "\n" + p.Name + " = [")[len(p.Name):]
	}
	swapped := strings.NewReplacer(secret.FindString(moved), secret.FindString(listed.config),
		old.Name+fingerprint(old), old.Name+fingerprint(listed), listed.Name+fingerprint(listed), listed.Name+fingerprint(old)).Replace(moved)
	hearsReports := func(gateway *process) bool { // which it shows among its own metrics
		return (&node{Name: "sequencer-0", URL: gateway.URL}).metric("uptime_seconds") > 0
	}
	began := o.now()
	for i, config := range []string{old.config, moved, swapped} {
		old.writeConfig(config)
		start(old)
		o.observe(claim, eventually(serviceLimit, func() bool { return old.metric("uptime_seconds") >= 4 }), "forgery %d does not run, and so shows nothing", i)
		for path, body := range map[string]string{
			"/v1/query":        fmt.Sprintf(`{"accounts":[%d],"min_seq":"1"}`, o.record.hotAccount(1)),
			"/v1/transactions": `{"txs":[{"op":"transfer","from":1,"to":2,"asset":1,"amount":1}]}`,
		} {
			status, _ := o.callAsBroker(&credulous, old, path, body)
			o.observe(claim, status != 200, "forgery %d served %s", i, path)
		}
		o.observe(claim, !o.healthy(old) && !hearsReports(old), "forgery %d hears from the cluster", i)
		o.observe(claim, o.healthy(successor) && hearsReports(successor), "the true gateway is not healthy beside forgery %d", i)
		kill(old)
	}
	o.note("stolen-file", began, nil)
	o.expectService(claim, "afterwards")
}

// rotateAmidFailures replaces the secrets, as after those thefts. The first run of each step cannot write one of its files.
func (o *operator) rotateAmidFailures() {
	const claim = "rotation: a run that fails has not taken its step"
	office, first := filepath.Join(*folder, "venue"), o.brokersAuthorities()
	o.change("failed-rotations", o.all[0], func() {
		for step, name := range []string{"config/executor-0.toml", "ca.pem", "config/sequencer-2.toml"} {
			trusted, file := o.brokersAuthorities(), filepath.Join(office, name)
			must(os.Rename(file, file+".aside"))
			must(os.MkdirAll(filepath.Join(file, "in the way"), 0o700))
			o.command(claim, 1, "", "rotate", "--dir", office)
			must(os.RemoveAll(file))
			must(os.Rename(file+".aside", file))
			o.rotate()
			for _, gateway := range o.role("gateway") {
				err := o.callTrusting(trusted, gateway)
				o.observe(claim, err == nil, "after step %d, a broker with the ca.pem from before it gets %v", step+1, err)
			}
		}
	})
	for _, gateway := range o.role("gateway") {
		o.observe(claim, o.callTrusting(first, gateway) != nil, "after three steps, %s still has a certificate of the old authority", gateway.Name)
	}
}
