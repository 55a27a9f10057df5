// Package guest tests the release archive under systemd, cgroup v2 and transparent huge pages.
// `make guest-test` runs it in a virtual machine, whose units and users it changes.
package guest
