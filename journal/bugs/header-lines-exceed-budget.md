# HTTP headers of many short lines OOM-killed the member

**Found by** the HTTP/2 tester.

**Symptom.** 3,747 connections without credentials each sent an incomplete header of 1,850 lines, and killed a member of 512 MiB in 2 s.

**Cause.** net/http limits a header's bytes, but needs over ten times as much for short lines. That was charged only after the header was complete.

**Fix.** The connection counts the header lines before net/http reads them, and the request gets status 400 above 100. It recognizes the lines by their form, because net/http reads ahead of a pipelined request.

**Cost.** One pass over the input of HTTP/1 connections.

**Tests.** `TestHTTPHeaderWithTooManyLinesIsRefused`, `TestHeaderLinesAreCountedAcrossReadsAndRequests`.
