package peer

import "net/url"

// GetSocketAddress returns the arguments of net.Dial and net.Listen for a URL. As in etcd, unix://name:1 is the file "name:1".
func GetSocketAddress(parsed *url.URL) (network, address string) {
	if parsed.Scheme == "unix" || parsed.Scheme == "unixs" {
		return "unix", parsed.Host + parsed.Path
	}
	return "tcp", parsed.Host
}

// UsesTLS reports whether the scheme is https or unixs.
func UsesTLS(parsed *url.URL) bool { return parsed.Scheme == "https" || parsed.Scheme == "unixs" }
