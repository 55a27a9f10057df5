# One tenant change stopped every member for good

**Found by** the tester of users and tenants. Release 0.4.0 has it.

**How it showed.** A `/levee.Tenants/Change` with a name of 1,400 ampersands made all members exit, and again after each restart.

**Cause.** The member decoded the request and encoded it again, which turned each `&` into six bytes. The committed command exceeded the decoder's limit, and apply stops at a command that it cannot decode.

**Fix.** Every proposal passes `apply.ValidateProposal`, which runs apply's decoder on the final bytes. Apply rejects an oversized tenant change, so a cluster with one in its log starts again.
That needs no format version: a member of 0.4.0 stops at the entry, and so cannot apply it differently. Other malformed commands still stop apply, because skipping them would hide divergence.

**Cost.** Tenant, Auth and follow commands are decoded once more.

**Tests.** `TestUndecodableTenantChangeIsNotProposed`, `TestOversizedTenantChangeInTheLogIsRejected` and, for every kind of command, `TestNoProposedCommandStopsApply` in `apply`.
