package clients

import (
	"sync"

	"google.golang.org/grpc/mem"
)

// frameSizeBytes is the size of gRPC's HTTP/2 data frames.
const frameSizeBytes = 16 << 10

// framePool is a mem.BufferPool that does not clear a reused frame buffer, as
// gRPC's default pool does. gRPC overwrites all of a buffer that it takes.
type framePool struct{ frames sync.Pool }

func (p *framePool) Get(length int) *[]byte {
	if length <= frameSizeBytes/4 || length > frameSizeBytes {
		return mem.DefaultBufferPool().Get(length)
	}
	if buffer, ok := p.frames.Get().(*[]byte); ok {
		*buffer = (*buffer)[:length]
		return buffer
	}
	return new(make([]byte, length, frameSizeBytes))
}

func (p *framePool) Put(buffer *[]byte) {
	if cap(*buffer) == frameSizeBytes {
		p.frames.Put(buffer)
	} else {
		mem.DefaultBufferPool().Put(buffer)
	}
}
