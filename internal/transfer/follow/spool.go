package follow

import (
	"bufio"
	"os"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"levee.example/levee/internal/base/wait"
)

// spoolFileBytes is the size at which a spool starts a new file, so that the one that was read can be freed.
const spoolFileBytes = 64 << 20

// spool is a queue of watch responses in unlinked files, for one writer and one reader.
type spool struct {
	directory string
	// changed is notified after each write, and at the end.
	changed wait.Signal

	mutex sync.Mutex
	files []*spoolFile
	// unreadCount is the number of responses in files.
	unreadCount int
	isEnded     bool
}

type spoolFile struct {
	file *os.File
	// reader belongs to the reader, and is nil before the first read. It reads at the file's offset, which WriteAt does not change.
	reader      *bufio.Reader
	sizeBytes   int64
	unreadCount int
}

func (s *spool) writeResponse(response *pb.WatchResponse) error {
	encoded, err := proto.MarshalOptions{}.MarshalAppend(protowire.AppendVarint(nil, uint64(proto.Size(response))), response)
	if err != nil {
		return err
	}
	defer s.changed.Notify()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.files) == 0 || s.files[len(s.files)-1].sizeBytes >= spoolFileBytes {
		file, err := os.CreateTemp(s.directory, "spool-")
		if err != nil {
			return err
		}
		s.files = append(s.files, &spoolFile{file: file})
		if err := os.Remove(file.Name()); err != nil {
			return err
		}
	}
	last := s.files[len(s.files)-1]
	if _, err := last.file.WriteAt(encoded, last.sizeBytes); err != nil {
		return err
	}
	last.sizeBytes, last.unreadCount, s.unreadCount = last.sizeBytes+int64(len(encoded)), last.unreadCount+1, s.unreadCount+1
	return nil
}

// endWriting makes takeResponse report the end after the last response.
func (s *spool) endWriting() {
	defer s.changed.Notify()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isEnded = true
}

// takeResponse returns the file whose next response the caller must read, or nil.
func (s *spool) takeResponse() (_ *spoolFile, isEnded bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.unreadCount == 0 {
		return nil, s.isEnded
	}
	if s.files[0].unreadCount == 0 {
		_ = s.files[0].file.Close() // Its content is no longer needed.
		s.files = s.files[1:]
	}
	s.files[0].unreadCount--
	s.unreadCount--
	return s.files[0], false
}

func (f *spoolFile) readResponse() (*pb.WatchResponse, error) {
	if f.reader == nil {
		f.reader = bufio.NewReaderSize(f.file, 256<<10)
	}
	response := &pb.WatchResponse{}
	return response, protodelim.UnmarshalOptions{MaxSize: -1}.UnmarshalFrom(f.reader, response)
}

// close frees the files. The writer must have returned.
func (s *spool) close() {
	for _, remaining := range s.files {
		_ = remaining.file.Close() // Its content is no longer needed.
	}
}
