# The Lock and Election services

jetcd needs both. They call the KV, Lease and Watch handlers through an in-process `api.Stream` with the caller's credentials, so Auth, admission and every refusal apply without a second implementation.

- etcd's generated types are in its server module, on which Levee does not depend. Two small `.proto` files declare the wire format, and a differential test checks it against etcd.
- A waiting call takes resident memory. In the pool for writes, waiting calls could keep out the Unlock that ends their wait.
- A failed call deletes its key. If the client has repeated the call, that would remove a lock that it holds. So a repetition writes the key again, and the deletion compares its `mod_revision`.
- That was not enough: two clients held one lock. The abandoned call's write can land after the repetition's, which then acquires the lock without writing. A call that did not create the key now deletes it only while an older key exists.
- That still let a late call [undo its repetition](bugs/late-lock-call.md), so an existing key is now written only at a revision that was read first.
- The steps after a call's write are exempt from its tenant's rate. A refusal would have left the key behind.
- One Txn checks both that the key still exists and that none is older, so a Campaign whose lease has ended never succeeds.
- A late watcher of a deleted predecessor can be compacted. The call then reads the queue again.

Uncontended pairs of Lock and Unlock per second through the gateway, with the method of [json-gateway.md](json-gateway.md): Levee 250, 350 and 588; etcd 186, 486 and 436. Both need two synchronous writes. gRPC and contended locks were not timed.
