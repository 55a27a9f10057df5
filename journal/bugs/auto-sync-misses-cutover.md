# A client with `AutoSyncInterval` does not follow a cutover

**Found by** the migration tester. It is open.

**How it shows.** A client that lists both clusters gets no answer after the cutover.

**Cause.** clientv3's `Sync` replaces all its endpoints by the client URLs of one `MemberList`, so it forgets the target before the cutover.

**Why no fix exists.** The source answers that call. etcd lists only URLs that its own voters have published, and is stopped before the target serves, so nothing that the client still contacts can name the target. A Levee source could list the standby's members as its own, but `etcdctl --cluster`, and tools that count or remove members, would then act on a false membership. The standby already refuses the call, so that no client moves there early.

**Failed attempt.** A target's address was added to etcd 3.7.4 with `member add --learner`. etcd lists it without a name and without client URLs, which `Sync` skips, and refuses to promote it. Only a member that takes part in etcd's Raft can publish client URLs.

**Test.** `TestClientThatSyncsItsEndpointsFollowsACutover` in `follow` shows it.
