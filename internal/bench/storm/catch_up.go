package storm

// CatchUpResult holds the figures of the member that falls behind.
type CatchUpResult struct{}
