// Executes a file of transactions by the model, and writes FILE.results, FILE.legs, FILE.balances and FILE.reserved.
package main

import (
	"log"
	"os"

	"keelhaul/independent-check/model"
)

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: replay FILE")
	}
	transactions, err := os.ReadFile(os.Args[1])
	if err != nil {
		log.Fatal(err)
	}
	for name, text := range model.Genesis().Replay(transactions) {
		if err := os.WriteFile(os.Args[1]+"."+name, text, 0o600); err != nil {
			log.Fatal(err)
		}
	}
}
