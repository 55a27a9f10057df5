# Discovery disabled a PreferredEndpoint without a scheme

- **Found by** the second clients tester.
- **Symptom.** With `AutoSyncInterval`, 9 or 10 of 30 lists started on the preferred member.
- **Cause.** Discovery replaces the endpoints with advertised URLs, which were compared with `HOST:PORT` as strings.
- **Fix.** The comparison ignores the scheme. The host must still be spelled as the member advertises it.
- **Cost.** None.
- **Test.** `TestDiscoveredEndpointsReachListsAndKeepThePreferredOne`.
