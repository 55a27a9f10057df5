#!/bin/sh
# Usage: build-kube-apiserver.sh VERSION OUTPUT_FILE
#
# Builds kube-apiserver VERSION (such as v1.37.2) from its Go module.
# `go install` cannot: k8s.io/kubernetes requires its staging modules at v0.0.0
# and replaces them with directories that the module archive omits. So a scratch
# module replaces each of them with its published release.
set -eu

version=$1
mkdir -p "$(dirname "$2")"
output_file=$(cd "$(dirname "$2")" && pwd)/$(basename "$2")

module_directory=$(mktemp -d)
trap 'rm -rf "$module_directory"' EXIT
cd "$module_directory"

go mod init kube-apiserver-build
upstream_module_file=$(go list -m -f '{{.GoMod}}' "k8s.io/kubernetes@$version")
for staging_module in $(awk '$2 == "=>" && $3 ~ /^\.\/staging\// { print $1 }' "$upstream_module_file"); do
	go mod edit -replace "$staging_module=$staging_module@v0.${version#v1.}"
done
go mod edit -require "k8s.io/kubernetes@$version"
CGO_ENABLED=0 go build -mod=mod -o "$output_file" \
	-ldflags "-s -w -X k8s.io/component-base/version.gitVersion=$version" \
	k8s.io/kubernetes/cmd/kube-apiserver
