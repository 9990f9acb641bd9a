# A deleted data file looked healthy

**Problem.** A tester deleted the data files of both members of a volume. The servers kept their descriptors, so they acknowledged writes for 30 s without a warning.
After a restart the volume was gone.

**Options.**

| Option | Result |
|---|---|
| Stop the disk, as after a failed write | Right if one file is deleted. If both are, or the peer is away, closing the file destroys the last copy |
| Report it, and drain the server | The data is saved, but every write of the drain is acknowledged with fewer than two durable copies, and a drain has a low priority |
| Link the open file again through `/proc/self/fd` | Linux refuses to link a file whose link count has reached 0 |
| Refuse to pair, and resign. Chosen | Needs no change in placement or the controller |

A replica on such a disk cannot pair, so its volume takes no writes and is degraded. Placement prefers the survivor that does not resign as the source, and so replaces the
right member. If both resign, one is copied, and the new member then replaces it. Writes wait for those copies, as the third promise demands.

**What remains.** The check runs every 100 ms, and writes are acknowledged until it does. A check before each acknowledgement would cost a system call for each log write, and
would still not protect the earlier writes, which the deletion endangers just as much. A renamed file keeps its content, so it is not reported.
