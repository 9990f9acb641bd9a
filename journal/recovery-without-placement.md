# Recovery without the placement service

With both placement processes down, a writer whose server failed waited for their return: 110 s in the
`placement-outage` scenario. A cutover needs the controller anyway, so the controller now stands in.

## Choices

| Question | Options | Chosen, and why |
|---|---|---|
| Who may grant | Standing grants; a second authority beside placement; a candidate in placement's election | The last. The fence and the initial wait then keep two issuers apart with no new argument |
| Transport | New connections to the controller; messages inside the existing session | Inside the session. A zone's TLS handshakes would hit the controller in the middle of an outage, and the controller can invite the nodes instead of waiting for them to find it |
| Policy | A second, small policy that divides the budget equally; the same scheduler on less input | The same scheduler. Nodes send it no inventory and no idle volume, so it plans no move and its work follows the waiting writers. Shortest first also gives a lower mean stall than equal shares |
| Resigning | The controller watches for placement; placement treats the controller's term as vacant | The last. It needs no further key, and works when the controller hangs |

Sharing the scheduler has a price: a report that crashes placement could crash the controller too. The
controller sees neither inventories nor idle volumes, which narrows that but does not rule it out.

The default budget is in placement's configuration file, which the controller cannot read. Falling back
to 20% could have exceeded a smaller configured budget, so placement stores its default in its record,
and a controller that finds none grants nothing.

A released placement service does not displace a stand-in, so the controller campaigns only from feature
level 2.

## Measurements

One run each on a local cluster, with a fully written volume of 64 MiB:

| Case | Write stall |
|---|---|
| Its mirror and both placement processes are killed together | 3.8 s |
| Its mirror is killed during the outage | 0.18 s |
| Its primary is killed during the outage | 0.19 s |

The simulator's `placement_outage` fault covers both hand-overs. With the initial wait removed
(`--bugs skip_grant_wait --faults placement_outage`), its budget check failed in 1 of 600 seeds, and
without that bug in none.

The race driver of the `placement-outage` scenario took placement's address but not its election, so
the controller took the nodes away from it. It now campaigns too.

## Counting the controller's copies

The report of a run on separate machines showed 67 MB copied in an outage of placement, while the meters counted 17.7 GB. It
subtracted the first sample of `copied_bytes_total` within the fault from the last, and there are no samples while placement is down.
It now uses the samples around the fault. The run was not repeated, so this cause is inferred from the code.

The counter itself includes those copies. On a local cluster it had 29 MiB of a copy of 32 MiB; the rest was the controller's unsaved
last second. Having servers repeat their earlier counters to the next placement leader was tried and removed, because it counted that copy twice.

## Details and rare cases

- The controller also replaces a placement leader that runs but has heard no server for 6 s, while servers do reach the controller. It
  replaces one that fewer than half of them reach after about 20 s, unless that leader lags. They keep probing placement, which takes over
  again once half of them have reached it for 2 s.

- **The takeover.** If servers reach the controller, it replaces a placement leader that has heard none of them for 6 s, or fewer than half for about 20 s, unless that leader [lags](../docs/internals/controller.md#leadership).
  It grants nothing before a placement service has run once and stored its budget.
