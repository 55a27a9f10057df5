# Auth

Any client could delete anything, and a client with a password failed, because `Authenticate` answered `Unimplemented` and not
"authentication is not enabled". The goal was etcd's Auth service, with revocations that end open streams, for at most 3% of the write rate.

## Where a write is authorized

| Option | Verdict |
|---|---|
| Check every key in apply, as etcd does | A Txn command omits the keys of its Ranges, so the format would grow, and every member would repeat the work on its one serial path. Not built |
| Check on the receiving member, and reject in apply if the auth revision has changed | A script that adds users would make every write in the cluster retry. Not built |
| The same, but reject only if this user has lost something since | Chosen. The *permit* is a name and a revision, and apply does one lookup |

Lists and watches check the same permit before each message. Apply publishes a revocation before any later key, so no message with a later
revision passes. My first plan failed the piece that was being written. That would have broken the message's length and reset the whole
connection, so the check is at a message's start and at the list's wait for its client, where the scanner already handles errors.

Only the keys of a lease must be checked in apply. That needs a flush and a seek of the index, so apply remembers which user passed for each of 4,096 leases.

## Simple tokens

| Option | Verdict |
|---|---|
| Random tokens through the log, as in etcd | One write for each stream that clientv3 opens; unbounded memory; lost at a restart. Not built |
| An HMAC with a replicated secret | Whoever reads a backup could forge a root token. Not built |
| A signature by a key that exists only in one process, whose public key is replicated | Chosen. It is a JWT, so both kinds share all code. A cache of verified tokens also gives etcd's extension on use |

clientv3 calls `Authenticate` before every stream, so a correct password is remembered as a keyed digest. In the comparison, etcd failed
a row of renewal streams with Auth in three of three runs ("leader changed"), probably from one bcrypt for each stream. That row was removed.

## Costs

Three members and the client shared four cores of a busy machine, so equal runs differed by 20% or more.

`levee-bench compare`, 20,000 keys of 256 bytes, median (worst) of three runs, in requests per second:

| Row | Levee | etcd 3.7.4 |
|---|---|---|
| `put` | 24,300 (19,800) | 12,700 (11,700) |
| `put-auth` | 20,700 (15,200) | 11,800 (11,700) |
| `get` | 30,900 (30,900) | 22,900 (22,900) |
| `get-auth` | 30,500 (27,100) | 22,800 (21,100) |
| `lease-renew` | 60,600 (47,700) | 37,400 (34,900) |
| The same with Auth | 47,100 (44,000) | Failed |
| `authenticate`, in a later and busier run | 2,230 (331) | 36 (25) |

The first two rows suggest a cost of 15%. Two longer runs gave a gain of 6% and 3% instead. Their profiles put 2.2% of the server's
CPU time in Auth: 1.1% for the token, 0.5% for the permissions and 0.6% in apply. With Auth off, the checks take 0.4%.
`put-auth` also runs second, on a fuller memtable, whose inserts took 12.4% against 9.2%. Neither Auth row reaches twice etcd's rate here, and neither does its row without Auth.

Turning Auth on and off every 0.7 s in one cluster removes that order. The ratio of the rate with Auth to that without:

| Requests | Pairs | Levee: median, of the sums, range | etcd: median |
|---|---|---|---|
| Put | 18 | 1.00, 0.96, 0.73 to 1.17 | 1.02 |
| Put with one of 256 leases | 6 | 0.90, 0.82, 0.46 to 1.00 | 0.66 |
| Grant, then Put with that lease | 6 | 0.93, 0.88, 0.73 to 1.07 | 1.16 |
| List of 20 MB | 6 | 1.09, 1.10, 0.96 to 1.51 | 1.61 |

etcd had a third as many pairs. The rates cannot resolve 3%, so for plain writes the profile is the only evidence. Leased writes and renewals
of a user without the root role miss the target, by the seek of the lease's keys. Keeping each lease's lowest and highest key in its row would remove it.

Beside 32 callers with wrong passwords, Levee kept 66%, 71% and 111% of its Put rate, and etcd 17% to 19%. Each of the three members had one of the four cores for bcrypt.

## Mistakes found on the way

- A snapshot replaces the store before the applier reloads, so new keys could have been read under old permissions. The state now carries the store's generation.
- The remembered lease checks outlived a live migration, which attaches keys without a Txn. A restarted member would have decided differently.
- The first use of a simple token did not extend it.
- A certificate's common name was cut to 64 bytes for reports. As a user name, that prefix could have been another user.
- I expected an inverted range to need only the permission for its key. etcd sometimes denies it, depending on its interval tree. Such a range
  has no keys, so Levee keeps the simple rule, and the differential test avoids them.
- Adding a permit overwrote the command. After a refusal for disk credit it was proposed again with two permits, and every member stopped at that entry. The command is now copied.

## Beside etcd, with the gateway

`levee-bench compare --members 3 --rows get,get-auth,get-gateway,put,put-auth,put-gateway,authenticate --data-sets 20000x256B --duration 4s --warm-up 3s -- env GOGC=400 etcd`.
Three alternating runs, with all members and the client on four cores of a busy machine.

| Row | Levee, per second (worst) | etcd 3.7.4 | Ratio (worst) | Server CPU in µs, Levee / etcd | Client CPU |
|---|---|---|---|---|---|
| `get` | 22,800 (19,700) | 19,000 (18,200) | 1.20 (0.83) | 74 / 101 | 54 |
| `get-auth` | 20,900 (20,200) | 19,800 (16,200) | 1.05 (0.87) | 75 / 104 | 52 |
| `get-gateway` | 9,930 (7,680) | 9,230 (6,780) | 1.08 (0.82) | 188 / 299 | 97 |
| `put` | 19,200 (18,700) | 12,400 (11,000) | 1.55 (1.37) | 102 / 206 | 58 |
| `put-auth` | 19,800 (18,600) | 10,600 (9,310) | 1.87 (1.46) | 106 / 221 | 59 |
| `put-gateway` | 10,100 (9,890) | 6,220 (4,370) | 1.62 (1.42) | 222 / 459 | 83 |
| `authenticate` | 8,330 (7,400) | 60 (54) | 139 (122) | 248 / 65,700 | 100 |

Only `authenticate` reaches twice etcd's rate. The writes need half of etcd's CPU time, but the client takes a third of the same cores, and the rows without Auth miss too.
The profile of `get-gateway` has no single cause: net/http outside the handler takes 26%, conversion to JSON 12%, decoding 6% and the read itself 13%. System calls are 18%.

Auth's cost does not show in the rate of Puts. The profiles put it at 3.5% of the server's CPU time, which misses the 3%: 1.8% for the token, 0.4% for the permissions, 0.6% in apply and 0.7% for the permit.
Decoding headers takes 0.8% more. Hashing the token has since lost an allocation, which was 0.3%. A cache keyed by the token itself would save 0.8% more, but hold less than half as many tokens; it was not built.

## A review against etcd's advisories

The reader had not written Auth. No bypass was found.

| Kind of mistake | Here |
|---|---|
| A nested Txn skips the checks (GHSA-rfx7-8w68-q57q) | The check recurses through both branches, and an unknown operation is denied |
| `prev_kv` or a lease in a Txn's Put (GHSA-x35m-3gp4-4fh5) | A Put is a Txn, so there is one check. Apply checks the lease's keys |
| An open-ended watch with a permission for one key (GHSA-xg4h-6gfc-h4m8) | Denied; a test was added |
| Calls without any check (GHSA-q8m4-xhhv-38mg) | An unknown request needs `root`, and a test calls every method and route. That covers the tenant calls |
| A lease's keys are listed without permission (GHSA-3p4g-rcw5-8298) | Checked for the request, and again for the response |
| A gateway's certificate becomes its clients' user | The name is ignored for gateway requests |
| Passwords in the log; tokens of a deleted user, or without a name; users without a password | Hashed before the proposal and omitted from the audit log; rejected; rejected |

As in etcd, an unknown user is refused faster than a wrong password, and bcrypt reads only 72 bytes. Reading the password hashes for a backup was not audited, and now is.

## Real clients

Three members with Auth on, and for each client a user with one prefix.

| Client | Steps | Result |
|---|---|---|
| etcdctl 3.7.4 | `user add`, `grant-role`, `list`; `role add`, `grant-permission`, `get`; `auth enable`, `status` | Work; forbidden reads and watches are denied |
| Debian's Patroni 3.0.2, PostgreSQL 15, synchronous mode, `ttl: 20`, as a tenant with a quota | SIGKILL of a member; then of the primary's Patroni, with an immediate stop of its PostgreSQL | The primary kept its role through the first. After the second the standby was promoted in 21 s, with all 1,000 rows |
| CoreDNS 1.8.4 with `credentials` | `dig` for a record, also with a member down | Answered |
| Debian's etcd3gw 2.0.0 with `api_path='/v3/'` and a token | Put, get, create, replace, prefix watch and deletion, lease, lock, status, members | Work; anonymous and forbidden reads are denied |
