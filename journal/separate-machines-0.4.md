# The new shapes and the one-hour run on separate machines

## Questions that one machine cannot answer

1. Does an hour at 240 x 1,400 pass, with flat memory, when hosts have their own clocks, queues and page caches, and a replica's host
   loses its unsynced writes? One machine passed that hour; three runs on separate machines failed. 33 machines are the fewest that keep
   the host of the largest senders below the rate of its tunnel.
2. Does 256 x 256 at 11,245 Hz hold with limited links? On 32 cores, link emulation and the nodes together leave no reserve, so a
   failure there does not tell the protocol from the CPU shortage. 51 machines had cores to spare before.
3. Why did 600 x 3,000 save 25%? Its 1.8 million connections do not fit one machine.
