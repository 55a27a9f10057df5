# A web page could declare a member lost

**Found by** the review of unsafe defaults.

**How it showed.** With Auth and TLS off, a DELETE of `/levee/lost-members` with a foreign `Origin` was executed. After DNS rebinding, a browser sends that without a preflight request.

**Cause.** Only a POST's origin was checked.

**Fix.** Every method but GET, HEAD and OPTIONS needs an allowed origin.

**Cost.** None.

**Tests.** `TestPageOfAnotherOriginCannotDeclareAMemberLost` in `auth`.
