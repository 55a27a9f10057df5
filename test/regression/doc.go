// Package regression holds scenarios adapted from public bug reports against etcd
// and similar stores, and the recovery scenarios of Levee's fault model.
//
// Each scenario runs real member processes in a budget of 128 MiB and records every
// call. It ends by checking the record against all promises, which includes that
// no member exited or exceeded its budget and that all members are identical.
//
// The tests of load use ordinary clients and record nothing. They run at a small
// size, or with -full-size at the size at which each fault was found.
package regression
