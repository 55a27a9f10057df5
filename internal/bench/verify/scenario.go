package verify

import (
	"context"
	"errors"

	"levee.example/levee/internal/bench/verify/history"
	"levee.example/levee/internal/bench/verify/record"
)

// scenarioTimeoutFactor times RecoveryTimeout limits a scenario, which waits for many recoveries.
const scenarioTimeoutFactor = 6

// errViolation ends a scenario after one of its rounds has added violations to the report.
var errViolation = errors.New("a round broke a promise")

// scenario is a fault that starts and stops the workload itself, and may span
// several rounds. injection.workload is valid only inside runUnderLoad.
type scenario struct {
	*injection
	runner *runner
}

func (r *runner) runScenario(parent context.Context, kind faultKind) error {
	ctx, cancel := context.WithTimeout(parent, scenarioTimeoutFactor*r.options.RecoveryTimeout)
	defer cancel()
	current := &scenario{r.beginFault(ctx, kind, nil), r}
	current.isAlone = true
	err := r.endFault(current.injection, runSteps(
		func() error { return replaceCorruptDisks(ctx, r.testbed) },
		func() error { return kind.runScenario(current) },
	))
	if len(r.report.Violations) > 0 {
		return nil
	}
	return r.finishRound(parent, err)
}

// runSteps stops at the first error.
func runSteps(steps ...func() error) error {
	for _, step := range steps {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

func (s *scenario) getSession() *Session { return s.runner.session }

// runUnderLoad requires, after each step, that every member serves and that writes are acknowledged.
func (s *scenario) runUnderLoad(steps ...func() error) error {
	return s.runner.runWorkload(s.ctx, func(workload *Workload) error {
		s.workload = workload
		waitForService := func() error { return errors.Join(s.testbed.WaitUntilReady(s.ctx), workload.WaitForWrite(s.ctx)) }
		err := waitForService()
		for index := 0; index < len(steps) && err == nil; index++ {
			err = runSteps(steps[index], waitForService)
		}
		return err
	})
}

// holdLoad is a step that only lets time pass.
func (s *scenario) holdLoad() error { return s.holdFault(true) }

func (s *scenario) retryOnRunningMember(call func(context.Context, *record.Client) *history.Error) error {
	var clients []*record.Client
	for _, member := range s.testbed.GetMembers() {
		if member.IsRunning() {
			clients = append(clients, s.getSession().GetClient(member.ClientURL))
		}
	}
	if len(clients) == 0 {
		return errors.New("no member is running")
	}
	return s.getSession().RetryCall(s.ctx, clients, call)
}

// checkRound follows Session.ReadFinalState.
func (s *scenario) checkRound() error {
	if err := s.runner.checkRound(s.ctx); err != nil || len(s.runner.report.Violations) == 0 {
		return err
	}
	return errViolation
}
