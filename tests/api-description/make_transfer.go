// Makes a transfer with a generated client, reads it back, and reads an answer of a later release.
package main

import (
	"context"
	"encoding/json"
	"log"
	"os"
	"strconv"

	generated "github.com/GIT_USER_ID/GIT_REPO_ID"
)

func check(holds bool, evidence ...any) {
	if !holds {
		log.Panicln(evidence...)
	}
}

func main() {
	configuration := generated.NewConfiguration()
	configuration.Servers = generated.ServerConfigurations{{URL: os.Args[1]}}
	api := generated.NewAPIClient(configuration).DefaultAPI
	ctx := context.WithValue(context.Background(), generated.ContextAccessToken, os.Args[2])

	transfer := generated.Transfer{Op: "transfer", From: 10, To: 11, Asset: 1, Amount: "5"}
	request := generated.NewSubmitRequest([]generated.Transaction{generated.TransferAsTransaction(&transfer)})
	request.SetId(os.Args[3])
	reply, _, err := api.Submit(ctx).SubmitRequest(*request).Execute()
	check(err == nil && reply.Results[0].Status == "ok", reply, err)

	seq, _ := strconv.ParseInt(reply.Results[0].GetSeq(), 10, 64)
	heard, _, err := api.Feed(ctx).From(seq).Execute()
	check(err == nil && heard.Entries[0].GetId() == os.Args[3] && heard.Entries[0].Tx.GetAmount() == "5", heard, err)
	status, _, err := api.Status(ctx).Execute()
	check(err == nil && len(status.Nodes) > 0, status, err)

	var later generated.LogReply
	text, _ := os.ReadFile("later-release.json")
	err = json.Unmarshal(text, &later)
	check(err == nil && later.Entries[0].Tx.GetAmount() == "5" && later.Entries[1].Tx.Op == "lend", later, err)
}
