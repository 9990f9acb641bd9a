# A client stayed on a very slow path to its primary

**Found by** a tester of the [fix for slow links](wait-behind-data-counts-as-silence.md). With only the path to the primary limited to 1 Mbit/s, three
of eight 1 MiB writes had no reply after 45 s. Before that fix, the mirror took over.

**Cause.** Any acknowledged byte counted as progress, and nothing compared the two paths.

**Fix.** Once a ping has waited behind queued data for 2 s, the client times a 64 KiB ping to the mirror. It requests a takeover if that arrives within
50 ms, at eight times the primary's rate or more. A takeover after a fixed wait was rejected: a host whose own link is full would
swap the roles of all its volumes for nothing.

**Cost.** While a link has such a queue, the measurements take up to 5% of the time on the mirror's link. Only the direction to the servers is measured.

**Test.** `test_slow_path_to_the_primary.py`.
