package apply

import (
	"sync"
	"sync/atomic"

	"levee.example/levee/internal/auth"
	"levee.example/levee/internal/storage/mvcc"
)

// authMirror keeps the users and roles of a store in memory. They are never older than the store's keys.
type authMirror struct {
	store *mvcc.Store
	// changes has a value after each publication.
	changes   chan struct{}
	published atomic.Pointer[publishedAuthState]
	// loadMutex lets only one caller load the state of a new generation.
	loadMutex sync.Mutex
}

type publishedAuthState struct {
	state           *auth.State
	storeGeneration uint32
}

func (m *authMirror) publishState(state *auth.State, storeGeneration uint32) {
	m.published.Store(&publishedAuthState{state: state, storeGeneration: storeGeneration})
	select {
	case m.changes <- struct{}{}:
	default:
	}
}

// getCurrentState returns nil if the store has been replaced since the last publication.
func (m *authMirror) getCurrentState() *auth.State {
	generation := m.store.GetGeneration()
	if published := m.published.Load(); published != nil && published.storeGeneration == generation {
		return published.state
	}
	return nil
}

func (m *authMirror) loadState() (*auth.State, error) {
	m.loadMutex.Lock()
	defer m.loadMutex.Unlock()
	if state := m.getCurrentState(); state != nil {
		return state, nil
	}
	generation := m.store.GetGeneration()
	state, err := auth.LoadState(m.store)
	if err == nil {
		m.publishState(state, generation)
	}
	return state, err
}

// GetAuthState returns the users and roles. A change is visible here before any later write is in the
// store, even between the installation of a snapshot and Reload. It is safe for concurrent use.
func (a *Applier) GetAuthState() *auth.State {
	if state := a.auth.getCurrentState(); state != nil {
		return state
	}
	state, err := a.auth.loadState()
	if err != nil {
		return auth.NewDenyingState() // Reload reports the error, which stops the member.
	}
	return state
}

// GetAuthChanges returns a channel, for one receiver, that has a value whenever GetAuthState has changed.
func (a *Applier) GetAuthChanges() <-chan struct{} { return a.auth.changes }
