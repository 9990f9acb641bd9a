# Agent upgrades and live migration

## Problem

An agent's restart closed every NBD connection: PostgreSQL panicked, and ext4 on the kernel's client aborted its journal.
Live migration was impossible, because the destination's attach was refused.

## Upgrade

The agent cannot drain, because a degraded volume never settles. It saves its unanswered writes and protocol state, queues
them with its sockets in a socket pair, and leaves that in systemd's descriptor store. Reading empties the queue, so no later
process can replay a write, and a successor that fails before reading loses nothing.

The pause is 68 ms for one volume and 216 ms for 200, at a load average of 70. With 63 MiB of waiting writes it was 711 ms,
above the target of 500 ms. Those bytes were copied four times: into a message, a memory file, a message and a buffer.
One copy would still take a second for each GiB, and an agent may hold several. Buffers are immutable, so the agent now writes
them to a memory file while it still serves, and the successor maps that file.

| Median pause with 200 degraded volumes, at a load average of 50 to 70 | 63 MiB waiting | 1 GiB waiting |
|---|---|---|
| Four copies | 606 ms | 4,717 ms |
| Copied before the pause, and mapped | 230 ms | 782 ms |
| An inherited file is appended to | 204 ms | 255 ms |

The second row was a surprise. With 17 volumes the first upgrade took 110 ms and each later one 520 to 630 ms, because the exiting
process freed the file that it had inherited, page by page. A file that is still in use is now passed on, and the last owner
frees it on a thread of its own. A write that its client has only half sent is still copied during the pause.

## Live migration

The options were compared by reasoning, and only the chosen ones were built.

| Question | Rejected | Chosen |
|---|---|---|
| When does the attachment number rise? | At every step, as the first draft of the messages had it. Each rise ends the writer's session, and needs a second number to say which writes may be sent again | Only when the writer changes. Any rise then means "send no earlier write again" |
| How does a server tell the hosts apart? | One secret and a flag from the client, which cannot fence one host alone | A secret for each, which stays with the host, and so keeps its socket path |
| When may the new holder write? | As soon as its primary has the config. Another segment might still take the source's writes | When the controller says that every segment has stored the fence |
| What happens to the source's unanswered writes? | Holding them for ever, or sending them after the hand-back | They fail. With the resend injected, 10 of 405 simulated seeds lose a write of the destination |

A client that changes its number forgets its writer number and acknowledged sequence. It would otherwise vouch for a replica
that has lost the other host's writes.

The first version answered `attach --migrate` once etcd had it. In 1 of 2,000 seeds etcd was lost before any member knew the
destination, and the source's detach then ended the guest's only attachment. The call now waits for a member.

The simulator then found `io_error` in 2 of 4,000 seeds (619 and 1219): a source that had not heard of the handover sent a new
write in its old session after the hand-back, and failed it with the earlier ones. A server's statement that the write was never
sequenced would not suffice: the server that received it may be gone, and the client must still separate the writes before the
hand-back from those after it. Only the caller of the hand-back knows that moment. So `volume hand-back` attaches again and gives
the reply to the agent, which withdraws the old writes and takes the new number before the command returns.

That number was only in memory until the controller or a server confirmed it. In one of a million seeds (60478530), the source's
agent was cut off and restarted first. It sent new writes under the old number to a former primary, and failed them when it learned of the hand-back
again. The library now reports the number like any other change of its config, and the agent stores it before it replies.

The first write after a migration takes 22 ms, or 38 ms with 16 segments, on the same loaded machine.

## Idle volumes

An idle client without a session hears of no detach, and does not tell a new primary that its writes are settled, which holds
up a destination's reads on a degraded volume. Probing every volume would load the servers, and report stalls for unavailable
volumes that nobody uses. So only a volume that has lost its session asks the controller, and reopens if it is available.

## Waits of the destination

| Case | Result |
|---|---|
| The volume is degraded | Both hosts read, and the handover proceeds. Writes wait for the second copy as always, and QEMU does not finish a migration while the source has a waiting write. After the primary's failure, the destination reads once the source has reached the new primary |
| A client of the source exits with unanswered writes | The destination's reads wait until those writes have completed. The primary therefore asks the source's agent before each read of the destination, which costs one round trip |
| The source's agent is stopped, paused or cut off | The destination's reads wait until it returns, the destination writes, or the source is detached by force. After the handover, the source's reads likewise wait for the destination's agent or a hand-back |
| The source is idle, and the volume was just attached or its primary has changed or restarted | The destination's reads wait up to 9 s for the source's session. They wait for a controller if the source does not know the primary |
| The source is idle, and its former primary is silent or cut off from the zone | The source reaches the new primary within 17 s, or within 73 s and through a controller if the former one still answers its pings. The latter takes longer on a host with over 1,000 idle volumes and segments |

Between the handover and the detach or hand-back, a write that follows an idle moment waits for one more flush. In return, a hand-back after the primary's
death does not make the destination a [departed writer](../docs/using/client-library.md#writes-that-nobody-waits-for), unless it had a write outstanding.

A migration's destinations share their attachment number until the handover, so the agent removes such an attachment by number only after the API has ended it.

## Details and rare cases

- If etcd is lost during a handover, the source keeps the write access, but its unanswered writes fail with `EIO`.
- If either host cannot reach the primary, the mirror takes over.
