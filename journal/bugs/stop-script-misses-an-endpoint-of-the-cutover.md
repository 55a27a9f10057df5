# The manual's stop script left neither cluster writable

**Found by** the tester of the cutover's final check.

**How it showed.** etcd had users, and was stopped by the manual's script. The cutover refused to promote, and recommended that script, in two setups: `--source-endpoints` named etcd's second listener (2 of 3 runs), or an advertised client URL such as `http://0.0.0.0:2379` reached the target (every run).

**Cause.** The script and the cutover each decided when etcd accepts no call. The script polled the advertised URLs. The cutover required that all its connections had ended, including those of `--source-endpoints` and the one to the target.

**Failed attempts.** Ignoring an endpoint whose watch had named another cluster changed nothing, because a following target refuses a watch without a role and so sends no ID.
Not built: a longer list of addresses in the script never ends at a proxy or at the target. Ignoring the unadvertised endpoints would count a check as final beside a listener that accepts changes.

**Fix.** `listAcceptingEndpoints` is the only rule, and omits an endpoint of another cluster. A watch at an unidentified endpoint names its role. The script waits for the end of file descriptor 4, which the cutover closes by that rule, or when it exits. The proof of a final check does not depend on the script.

**Cost.** With a second listener in `--source-endpoints`, writes can pause for 8 s. With a gRPC proxy there, the script waits until etcd has exited. A script that runs under `sudo` or `ssh` lacks the descriptor, and sends SIGKILL after a second.

**Tests.** `TestDocumentedStopWaitsForAnUnadvertisedSourceEndpoint` and `TestDocumentedStopAllowsAFinalCheckIfAnAdvertisedClientURLReachesTheTarget`. `TestDocumentedStopAllowsAFinalCheckThroughAProxyAtTheSourceEndpoint` passed before, and guards against a wait without an end.
