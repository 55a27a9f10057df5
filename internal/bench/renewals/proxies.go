package main

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"

	"golang.org/x/time/rate"
)

// linkBytesPerSecond is 100 Mbit/s.
const linkBytesPerSecond = 12_500_000

const haproxyConfiguration = `defaults
  mode http
  timeout connect 5s
  timeout client 1h
  timeout server 1h
listen members
  bind fd@3 proto h2
  server member %s proto h2
`

func listenOnLoopback() (*net.TCPListener, error) {
	return net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
}

// startSlowLink forwards connections, which share linkBytesPerSecond in each direction.
func startSlowLink(ctx context.Context, serverAddress string) (address string, stop func(), _ error) {
	listener, err := listenOnLoopback()
	if err != nil {
		return "", nil, err
	}
	const bufferBytes = 256 << 10
	requestLimiter, responseLimiter := rate.NewLimiter(linkBytesPerSecond, bufferBytes), rate.NewLimiter(linkBytesPerSecond, bufferBytes)
	forwardBytes := func(destination, source net.Conn, limiter *rate.Limiter) {
		defer func() { _ = destination.Close() }()
		_ = source.(*net.TCPConn).SetReadBuffer(bufferBytes)
		for buffer := make([]byte, 32<<10); ; {
			count, err := source.Read(buffer)
			if err != nil || limiter.WaitN(ctx, count) != nil {
				return
			}
			if _, err := destination.Write(buffer[:count]); err != nil {
				return
			}
		}
	}
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			server, err := net.Dial("tcp", serverAddress)
			if err != nil {
				_ = client.Close()
				continue
			}
			go forwardBytes(server, client, requestLimiter)
			go forwardBytes(client, server, responseLimiter)
		}
	}()
	return listener.Addr().String(), func() { _ = listener.Close() }, nil
}

// startHAProxy runs the haproxy in PATH with HTTP/2 on both sides.
func startHAProxy(ctx context.Context, serverAddress string) (address string, stop func(), _ error) {
	listener, err := listenOnLoopback()
	if err != nil {
		return "", nil, err
	}
	defer func() { _ = listener.Close() }()
	socket, err := listener.File()
	if err != nil {
		return "", nil, err
	}
	defer func() { _ = socket.Close() }()
	directory, err := os.MkdirTemp("", "haproxy")
	if err != nil {
		return "", nil, err
	}
	path := filepath.Join(directory, "haproxy.cfg")
	command := exec.CommandContext(ctx, "haproxy", "-db", "-n", "1000", "-f", path)
	command.ExtraFiles, command.Stderr = []*os.File{socket}, os.Stderr
	if err = os.WriteFile(path, fmt.Appendf(nil, haproxyConfiguration, serverAddress), 0o600); err == nil {
		err = command.Start()
	}
	if err != nil {
		_ = os.RemoveAll(directory)
		return "", nil, err
	}
	return listener.Addr().String(), func() { _, _, _ = command.Process.Kill(), command.Wait(), os.RemoveAll(directory) }, nil
}
