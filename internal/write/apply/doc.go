// Package apply is the replicated state machine: the encoding of commands, and their execution.
//
// The Applier runs on every member and executes each committed command. Its effects depend
// only on the command and the replicated state. The linter therefore keeps clocks, contexts,
// randomness and the operating system out of this package.
//
// Errors that a client causes are etcd's rpctypes errors, unwrapped. The command
// format is specified in docs/internals/formats/commands.md.
package apply
