package client_test

import (
	"context"
	"fmt"
	"log"
	"os"
	"os/signal"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"levee.example/levee/client"
)

// A controller reads its own write from a cache. `levee dev` starts a cluster at this endpoint.
func ExampleClient_Mirror() {
	cluster, err := client.New(client.Config{Config: clientv3.Config{Endpoints: []string{"127.0.0.1:2379"}}})
	if err != nil {
		log.Panic(err)
	}
	defer func() { _ = cluster.Close() }()
	ctx, cancel := context.WithCancelCause(context.Background())
	cache := client.NewCache(nil)
	go func() { cancel(cluster.Mirror(ctx, client.NewPrefixRequest("/fleet/"), cache)) }()

	written, err := cluster.Put(ctx, "/fleet/replicas", "3")
	if err != nil {
		log.Panic(err)
	}
	if cache.WaitForRevision(ctx, written.Header.Revision) != nil {
		log.Panic(context.Cause(ctx))
	}
	fmt.Printf("%s\n", cache.Get("/fleet/replicas").GetValue())
}

// After a restart, this controller receives only what has changed since its previous run.
func ExampleClient_Mirror_checkpoint() {
	cluster, err := client.New(client.Config{Config: clientv3.Config{Endpoints: []string{"127.0.0.1:2379"}}})
	if err != nil {
		log.Panic(err)
	}
	defer func() { _ = cluster.Close() }()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	request, cache := client.NewPrefixRequest("/fleet/"), client.NewCache(nil)
	request.CheckpointPath, request.OnRetry = "fleet.checkpoint", func(err error) { log.Print(err) }
	go func() {
		if cache.WaitForRevision(ctx, 1) == nil {
			fmt.Printf("%s\n", cache.Get("/fleet/replicas").GetValue())
		}
	}()
	// Mirror saves the view once more before it returns.
	log.Print(cluster.Mirror(ctx, request, cache))
}

// sizeView adds up the sizes of the listed values, and keeps none of them.
type sizeView struct{ totalBytes int }

func (v *sizeView) Reset() { v.totalBytes = 0 }

func (v *sizeView) Apply(event *mvccpb.Event) error {
	v.totalBytes += len(event.Kv.Value)
	return nil
}

func (v *sizeView) Commit(position client.Position) error {
	_, err := fmt.Println(v.totalBytes, "bytes at revision", position.Revision)
	return err
}

// A View of its own lets a program read a list of any size in constant memory.
func ExampleClient_List() {
	cluster, err := client.New(client.Config{Config: clientv3.Config{Endpoints: []string{"127.0.0.1:2379"}}})
	if err != nil {
		log.Panic(err)
	}
	defer func() { _ = cluster.Close() }()
	if err := cluster.List(context.Background(), client.NewPrefixRequest("/fleet/"), new(sizeView)); err != nil {
		log.Panic(err)
	}
}
