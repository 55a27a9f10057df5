# `auth enable` ended a Mirror that had a password and a certificate

**Found by** the tester of clients and connectors.

**Cause.** The client kept the empty token from before Auth. The member then took the certificate's name for the user, and its denial is not one that asks for a token.

**Fix.** A denial of a call without a token causes one authentication. A client without streams that uses clientv3's own calls is still denied until its next stream, as with etcd.

**Cost.** One more attempt.

**Test.** `TestDenialOfACallWithoutATokenCausesOneAuthentication`.
