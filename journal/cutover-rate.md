# The rate of cutovers in a domain's loss

## The problem

A lost domain of a zone of 600 servers needs 93,000 cutovers, and 3 s allow 32 us for each. The main threads of the controller and of placement each took 60 to 70 us.
Both profiles were flat. On the test machine, a virtual one, a dependent load from a 256 MB table takes 390 ns, or 190 ns with huge pages, while independent loads take 15 to 25 ns each.
One lookup of a volume's record cost 3 us. So the limit is the number of cache misses that wait for each other, and not the number of instructions.
