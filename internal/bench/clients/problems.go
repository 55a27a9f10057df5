package clients

import (
	"regexp"
	"sync"
)

// ProblemLog collects errors and wrong answers. It is safe for concurrent use.
type ProblemLog struct {
	mutex    sync.Mutex
	problems Problems
}

// Problems holds what went wrong in a client process.
type Problems struct {
	// ErrorCounts counts failed requests by their message.
	ErrorCounts map[string]int
	// Violations describes the first wrong answers that were evident on arrival.
	Violations []string
}

// AddProblems adds the errors and the violations of other.
func (p *Problems) AddProblems(other Problems) {
	for message, count := range other.ErrorCounts {
		if p.ErrorCounts == nil {
			p.ErrorCounts = map[string]int{}
		}
		p.ErrorCounts[message] += count
	}
	p.Violations = append(p.Violations, other.Violations...)
}

const maxProblemCount = 20

var numberPattern = regexp.MustCompile(`[0-9]{2,}`)

// AddError counts a failed request.
func (l *ProblemLog) AddError(operation string, err error) {
	message := operation + ": " + numberPattern.ReplaceAllString(err.Error(), "N")
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.problems.ErrorCounts == nil {
		l.problems.ErrorCounts = map[string]int{}
	}
	if l.problems.ErrorCounts[message] == 0 && len(l.problems.ErrorCounts) >= maxProblemCount {
		message = operation + ": other errors"
	}
	l.problems.ErrorCounts[message]++
}

// AddViolation records a wrong answer.
func (l *ProblemLog) AddViolation(client string, err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.problems.Violations) < maxProblemCount {
		l.problems.Violations = append(l.problems.Violations, client+": "+err.Error())
	}
}

// TakeProblems returns the problems since its last call.
func (l *ProblemLog) TakeProblems() Problems {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	problems := l.problems
	l.problems = Problems{}
	return problems
}

func (l *ProblemLog) hasViolation() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.problems.Violations) > 0
}
