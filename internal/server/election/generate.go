//go:build ignore

// This program compiles the .proto files against the descriptors of etcd's API module. It needs protoc, protoc-gen-go and protoc-gen-go-grpc in PATH.
package main

import (
	"bytes"
	"log"
	"os/exec"
	"path"

	_ "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protodesc"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/descriptorpb"
)

func main() {
	var imports descriptorpb.FileDescriptorSet
	for file := range protoregistry.GlobalFiles.RangeFiles {
		descriptor := protodesc.ToFileDescriptorProto(file)
		// etcd registers its files by base name, and imports them by full path.
		if path.Dir(file.Path()) == "." {
			descriptor.Name = new(path.Join("etcd/api", string(file.Package()), file.Path()))
		}
		imports.File = append(imports.File, descriptor)
	}
	encoded, err := proto.Marshal(&imports)
	if err != nil {
		log.Fatal(err)
	}
	command := exec.Command("protoc", "-I.", "--descriptor_set_in=/dev/stdin", "--go_out=paths=source_relative:.", "--go-grpc_out=paths=source_relative:.",
		"v3lockpb/lock.proto", "v3electionpb/election.proto")
	command.Stdin = bytes.NewReader(encoded)
	if output, err := command.CombinedOutput(); err != nil {
		log.Fatalf("protoc: %v: %s", err, output)
	}
}
