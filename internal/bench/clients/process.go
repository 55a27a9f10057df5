package clients

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/rpc"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"time"
)

// None is the argument or reply of a call that has none.
type None struct{}

// pipePair joins the two directions between a parent and its child.
type pipePair struct {
	io.Reader
	io.WriteCloser
}

// Serve is the body of a client process. It answers its parent's calls until
// input is closed, which also happens when the parent dies.
func Serve(ctx context.Context, input io.Reader, output io.WriteCloser) error {
	return ServeService(ctx, input, output, func(ctx context.Context) any { return &Service{ctx: ctx} })
}

// ServeService is Serve for any net/rpc receiver. The receiver's context ends with input.
func ServeService(ctx context.Context, input io.Reader, output io.WriteCloser, newService func(context.Context) any) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	service := newService(ctx)
	server := rpc.NewServer()
	if err := server.RegisterName("Service", service); err != nil {
		return err
	}
	// ServeConn waits for the calls in progress, so the end of input must cancel them.
	reader, writer := io.Pipe()
	go func() {
		_, err := io.Copy(writer, input)
		cancel()
		writer.CloseWithError(err)
	}()
	server.ServeConn(pipePair{reader, output})
	runtime.KeepAlive(service)
	return nil
}

// Process is the parent's handle of a client process. Its methods call the
// Service methods of the same names, and are safe for concurrent use.
type Process struct {
	command *exec.Cmd
	client  *rpc.Client
}

// StartProcess runs command, which must call Serve with its standard input and
// output. The caller must call Close.
func StartProcess(command []string) (*Process, error) {
	child := exec.Command(command[0], command[1:]...)
	child.Stderr = os.Stderr
	// Ctrl-C reaches only the parent, which then closes the child.
	child.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	input, inputErr := child.StdinPipe()
	output, outputErr := child.StdoutPipe()
	if err := errors.Join(inputErr, outputErr); err != nil {
		return nil, err
	}
	if err := child.Start(); err != nil {
		return nil, fmt.Errorf("start a client process: %w", err)
	}
	return &Process{command: child, client: rpc.NewClient(pipePair{output, input})}, nil
}

// Close kills the process and waits for it.
func (p *Process) Close() {
	// The errors say only that the process has exited, or how.
	_ = p.command.Process.Kill()
	_ = p.client.Close()
	_ = p.command.Wait()
}

// SendSignal sends signal to the process.
func (p *Process) SendSignal(signal os.Signal) error { return p.command.Process.Signal(signal) }

// CallService calls a method of the receiver that the process serves.
func CallService[Reply any](ctx context.Context, p *Process, method string, argument any) (Reply, error) {
	return callClient[Reply](ctx, p.client, method, argument)
}

func callClient[Reply any](ctx context.Context, client *rpc.Client, method string, argument any) (Reply, error) {
	reply := new(Reply)
	select {
	case call := <-client.Go("Service."+method, argument, reply, nil).Done:
		if call.Error != nil {
			return *new(Reply), fmt.Errorf("%s: %w", method, call.Error)
		}
		return *reply, nil
	case <-ctx.Done():
		return *new(Reply), fmt.Errorf("%s: %w", method, context.Cause(ctx))
	}
}

func callWithoutReply(ctx context.Context, p *Process, method string, argument any) error {
	_, err := CallService[None](ctx, p, method, argument)
	return err
}

// RaisePriority calls Service.RaisePriority.
func (p *Process) RaisePriority(ctx context.Context) error {
	return callWithoutReply(ctx, p, "RaisePriority", None{})
}

// OpenWriter calls Service.OpenWriter.
func (p *Process) OpenWriter(ctx context.Context, config Config) (initialRevision int64, err error) {
	return CallService[int64](ctx, p, "OpenWriter", config)
}

// LoadKeys calls Service.LoadKeys.
func (p *Process) LoadKeys(ctx context.Context) (revision int64, err error) {
	return CallService[int64](ctx, p, "LoadKeys", None{})
}

// StartWrites calls Service.StartWrites.
func (p *Process) StartWrites(ctx context.Context, schedule WriteSchedule) error {
	return callWithoutReply(ctx, p, "StartWrites", schedule)
}

// PollWriter calls Service.PollWriter.
func (p *Process) PollWriter(ctx context.Context, poll WriterPoll) (WriterUpdate, error) {
	return CallService[WriterUpdate](ctx, p, "PollWriter", poll)
}

// StopWrites calls Service.StopWrites.
func (p *Process) StopWrites(ctx context.Context) (revision int64, err error) {
	return CallService[int64](ctx, p, "StopWrites", None{})
}

// FinishWriter calls Service.FinishWriter.
func (p *Process) FinishWriter(ctx context.Context) (WriterResult, error) {
	return CallService[WriterResult](ctx, p, "FinishWriter", None{})
}

// DeleteKeys calls Service.DeleteKeys.
func (p *Process) DeleteKeys(ctx context.Context) error {
	return callWithoutReply(ctx, p, "DeleteKeys", None{})
}

// StartWatchers calls Service.StartWatchers.
func (p *Process) StartWatchers(ctx context.Context, config Config, afterRevision int64) error {
	return callWithoutReply(ctx, p, "StartWatchers", Share{Config: config, Count: 1, AfterRevision: afterRevision})
}

// StartControllers calls Service.StartControllers.
func (p *Process) StartControllers(ctx context.Context, config Config, startTime time.Duration) error {
	return callWithoutReply(ctx, p, "StartControllers", Share{Config: config, Count: 1, StartTime: startTime})
}

// PollReaders calls Service.PollReaders.
func (p *Process) PollReaders(ctx context.Context, requiredRevision int64) (ReaderUpdate, error) {
	return CallService[ReaderUpdate](ctx, p, "PollReaders", ReaderPoll{RequiredRevision: requiredRevision})
}

// RequestProgress calls Service.RequestProgress.
func (p *Process) RequestProgress(ctx context.Context) error {
	return callWithoutReply(ctx, p, "RequestProgress", None{})
}

// FinishReaders calls Service.FinishReaders.
func (p *Process) FinishReaders(ctx context.Context) (ReaderResult, error) {
	return CallService[ReaderResult](ctx, p, "FinishReaders", None{})
}

// ListAllKeys calls Service.ListAllKeys.
func (p *Process) ListAllKeys(ctx context.Context, config Config) (ReaderResult, error) {
	return CallService[ReaderResult](ctx, p, "ListAllKeys", config)
}

// StartEmptyServer calls Service.StartEmptyServer.
func (p *Process) StartEmptyServer(ctx context.Context, config Config) (endpoint string, err error) {
	return CallService[string](ctx, p, "StartEmptyServer", config)
}

// GetCPUTime calls Service.GetCPUTime.
func (p *Process) GetCPUTime(ctx context.Context) (time.Duration, error) {
	return CallService[time.Duration](ctx, p, "GetCPUTime", None{})
}
