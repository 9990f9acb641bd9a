# A restart left the NBD sockets owner-only

A tester of the clients followed the steps that admit QEMU's group: give the socket directory a group and the mode 2710, and
restart the agent. The existing sockets kept the mode 600.

**Cause.** A restart adopts the listening sockets, and only a new socket got its mode. It also kept the group that it had been
created with.

**Fix.** An adopted socket gets the directory's group and the mode 660 too. A first version also reset the mode to 600 in a directory without the
set-group-ID bit, which would have undone an operator's own `chmod`.

**Cost.** None.

**Test.** `test_upgrade_opens_the_sockets_to_the_group_of_their_directory` in `test_agent_upgrade.py`.
