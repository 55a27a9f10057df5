// Command listwatch prints the keys under a prefix, and then every change to them.
//
//	go run ./examples/listwatch -endpoints 127.0.0.1:2379 -prefix /fleet/
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
)

func main() {
	endpoints := flag.String("endpoints", "127.0.0.1:2379", "comma-separated client URLs")
	prefix := flag.String("prefix", "/", "prefix of the keys")
	flag.Parse()
	if err := printPrefix(strings.Split(*endpoints, ","), *prefix); !errors.Is(err, context.Canceled) {
		log.Fatal(err)
	}
}

func printPrefix(endpoints []string, prefix string) error {
	// Without keepalives, a watch on a paused or unreachable member stays silent forever.
	client, err := clientv3.New(clientv3.Config{Endpoints: endpoints, DialKeepAliveTime: 10 * time.Second, DialKeepAliveTimeout: 10 * time.Second})
	if err != nil {
		return err
	}
	defer func() { _ = client.Close() }()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	return listAndWatch(ctx, client, prefix, handlers{
		onList: func(keyValues []*mvccpb.KeyValue) {
			for _, keyValue := range keyValues {
				fmt.Printf("LIST %q = %q\n", keyValue.Key, keyValue.Value)
			}
		},
		onEvent: func(event *clientv3.Event) { fmt.Printf("%s %q = %q\n", event.Type, event.Kv.Key, event.Kv.Value) },
		onRetry: func(err error) { log.Printf("retrying after: %v", err) },
	})
}
