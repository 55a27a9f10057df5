# A proxy's certificate gave its clients `levee top` and profiles

**Found by** the tester of Auth, from the known issues.

**How it showed.** An anonymous client of an HTTP proxy whose certificate names root got the routes that need root.

**Cause.** Those routes took the certificate's name for the user.

**Fix.** Over HTTP a certificate names a user only if the TLS handshake offers the ALPN protocol `levee-direct`, as the `levee` commands do. Looking for `X-Forwarded-For` was rejected: many proxies add no header.

**Cost.** With Auth on, `curl`, `go tool pprof` and the commands of release 0.4.0 need a password for those routes.

**Tests.** `TestCertificateOpensTheOperatorRoutesOnlyOnADirectConnection` in `auth`; `TestTopAcceptsTheCertificateOfRoot` in `cmd/levee`.
