// Package apply turns requests into log commands and executes committed commands.
//
// The Executor runs on the member that received a request. It refuses what must
// be refused, encodes the rest and proposes it. The Applier runs on every member
// and executes each committed command. Its effects depend only on the command
// and the replicated state, never on a clock or a local option.
//
// Errors that a client causes are etcd's rpctypes errors, unwrapped. The command
// format is specified in docs/formats/commands.md.
package apply
