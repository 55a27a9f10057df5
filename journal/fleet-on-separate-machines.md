# The fleet storm on separate machines

## Questions

On one machine of 32 cores, the clients of [the fleet storm](fleet-storm.md) used 12 cores, and its disk held a quarter of the data. So these need separate machines:

1. Is the full `fleet` valid in 2 GiB a member, without and with the loss of the leader's machine? What limits it?
2. How many writes a second do members with their own cores acknowledge, beside etcd?
3. Does a follower that was paused for ten minutes, or a replaced member, catch up under those writes?

The smallest cluster for the first has one machine for each of the 15 members. The clients need about 8 cores for the writes, and as much link rate as the ten learners.
