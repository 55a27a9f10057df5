# A rebooted member ended clientv3's watches for good

- **Found by** the watches tester.
- **Symptom.** Watches without `hasleader` closed with `etcdserver: no leader`: 30 of 30 after a reboot of all members, and 3 or 4 of 30 while a majority served.
- **Cause.** A member that does not serve yet held every call for 7 s, and then returned that error, which is final for clientv3. It held renewal streams as long.
- **Fix.** It refuses both kinds of stream after 250 ms with an `Unavailable` status that states what it waits for. clientv3 then tries the next member.
- **Cost.** A raw client must retry a stream that it opens shortly before the member serves.
- **Test.** `TestRebootedMemberWithoutLeaderRefusesStreamsWithAResumableError`.
