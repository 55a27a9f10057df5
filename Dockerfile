# docker build -t levee:0.6.0 .
FROM golang:1.26-bookworm AS build
WORKDIR /source
COPY go.mod go.sum ./
RUN go mod download
COPY cmd cmd
COPY internal internal
RUN go build -trimpath -o /output/ ./cmd/levee && ln -s levee /output/etcd

# It has glibc, and runs as root, which kubeadm's certificates and data directory need.
FROM gcr.io/distroless/base-debian12
COPY --from=build /output/ /usr/local/bin/
WORKDIR /var/lib/etcd
EXPOSE 2379 2380
ENTRYPOINT ["/usr/local/bin/etcd"]
