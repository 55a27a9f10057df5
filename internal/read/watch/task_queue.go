package watch

import (
	"container/list"
	"sync"

	"levee.example/levee/internal/resource/budget"
)

// maxTaskWorkerCount is the number of workers from which a taskQueue starts one only for a client that has none.
const maxTaskWorkerCount = 256

// taskQueue runs blocking tasks of senders. One event can make every stream wait at once, and a stream is
// not charged for a stack, so the tasks beyond maxTaskWorkerCount wait without a goroutine.
//
// A client with a task always has a worker, which takes that client's tasks in FIFO order.
// No task therefore waits here for another client. A task must not wait for its own client, which would block that client's other streams.
// The zero value is an empty queue.
type taskQueue struct {
	// mutex protects the fields below. It precedes the locks of the transport and of the ledger.
	mutex       sync.Mutex
	workerCount int
	clients     map[budget.ClientID]*clientTasks
}

type clientTasks struct {
	workerCount int
	// queued has a *streamTask for each task that has not started, and elements indexes it.
	queued   list.List
	elements map[*Stream]*list.Element
}

type streamTask struct {
	stream *Stream
	run    func()
}

// addTask counts run in s.tasks until it has returned or is removed.
func (q *taskQueue) addTask(s *Stream, run func()) {
	s.tasks.Add(1)
	clientID, task := s.transport.GetClientID(), &streamTask{stream: s, run: run}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	client := q.clients[clientID]
	if client == nil {
		if q.clients == nil {
			q.clients = map[budget.ClientID]*clientTasks{}
		}
		client = &clientTasks{}
		q.clients[clientID] = client
	}
	if client.workerCount > 0 && q.workerCount >= maxTaskWorkerCount {
		if client.elements == nil {
			client.elements = map[*Stream]*list.Element{}
		}
		client.elements[s] = client.queued.PushBack(task)
		return
	}
	q.workerCount++
	client.workerCount++
	go func() {
		for ; task != nil; task = q.takeTask(clientID) {
			task.run()
			task.stream.tasks.Done()
		}
	}()
}

// takeTask returns nil, and ends the calling worker, if the client has no queued task.
func (q *taskQueue) takeTask(clientID budget.ClientID) *streamTask {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	client := q.clients[clientID]
	if first := client.queued.Front(); first != nil {
		return client.removeElement(first)
	}
	q.workerCount--
	if client.workerCount--; client.workerCount == 0 {
		delete(q.clients, clientID)
	}
	return nil
}

// cancelTask removes the task of s, unless it has started. s must have at most one in q.
func (q *taskQueue) cancelTask(s *Stream) {
	clientID := s.transport.GetClientID()
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if client := q.clients[clientID]; client != nil && client.elements[s] != nil {
		client.removeElement(client.elements[s])
		s.tasks.Done()
	}
}

func (c *clientTasks) removeElement(element *list.Element) *streamTask {
	task := c.queued.Remove(element).(*streamTask)
	delete(c.elements, task.stream)
	return task
}
