// Command listwatch prints the keys under a prefix, and then the changes to them.
//
//	go run ./examples/listwatch -endpoints 127.0.0.1:2379 -prefix /fleet/
package main

import (
	"context"
	"errors"
	"flag"
	"log"
	"os"
	"os/signal"
	"strings"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"levee.example/levee/client"
)

func main() {
	endpoints := flag.String("endpoints", "127.0.0.1:2379", "comma-separated client URLs")
	prefix := flag.String("prefix", "/", "prefix of the keys")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	err := printChanges(ctx, log.New(os.Stdout, "", 0), strings.FieldsFunc(*endpoints, func(r rune) bool { return r == ',' }), *prefix)
	stop()
	if !errors.Is(err, context.Canceled) {
		log.Fatal(err)
	}
}

func printChanges(ctx context.Context, output *log.Logger, endpoints []string, prefix string) error {
	cluster, err := client.New(client.Config{Config: clientv3.Config{Endpoints: endpoints}})
	if err != nil {
		return err
	}
	defer func() { _ = cluster.Close() }()
	request := client.NewPrefixRequest(prefix)
	request.OnRetry = func(err error) { log.Printf("retrying after: %v", err) }
	return cluster.Mirror(ctx, request, &printer{output: output})
}

// printer is a client.View. A client.Cache would report only the difference between two commits.
type printer struct {
	output    *log.Logger
	hasOutput bool
}

// Reset announces that a new list replaces all earlier output, such as after a compaction.
func (p *printer) Reset() {
	if p.hasOutput {
		p.output.Print("RESET")
	}
}

func (p *printer) Apply(event *mvccpb.Event) error {
	if p.hasOutput = true; event.Type == mvccpb.Event_DELETE {
		p.output.Printf("DELETE %q", event.Kv.Key)
	} else {
		p.output.Printf("PUT %q = %q", event.Kv.Key, event.Kv.Value)
	}
	return nil
}

func (*printer) Commit(client.Position) error { return nil }
