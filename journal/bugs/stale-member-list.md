# A linearizable `MemberList` lacked an acknowledged change

- **Found by** the consensus tester.
- **Symptom.** After `MemberUpdate` through one member, 24 of 12,456 lists on the others had the previous URL.
- **Cause.** The core released the read under the node's mutex, the list was published just before the unlock, and `GetMembers` took no lock.
- **Fix.** `GetMembers` takes the mutex. The other published fields are the leader and the term, which no read waits for.
- **Cost.** One lock for each member list.
- **Test.** `TestGetMembersWaitsForThePublicationOfAChange`.
