# Two invalid settings left a ready member that did not work

- **Found by** the operations tester.
- **Symptom.** With a negative `--grpc-keepalive-interval` and `--grpc-keepalive-timeout`, `/readyz` succeeded and every Put failed. With a `--name` in Latin-1, an idle cluster committed 10 entries per second.
- **Cause.** grpc-go took the negative durations as expired timers. JSON replaced the name's invalid byte, so the stored name never equaled the member's, and the member published it again at each heartbeat.
- **Fix.** Both fail the start. The check covers every duration flag that had none, and the names in `--initial-cluster`.
- **Cost.** None.
- **Test.** `TestNegativeDurationsAreRefused`, `TestNamesMustBeUTF8`.
