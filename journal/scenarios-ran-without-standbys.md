# The scenarios ran without standbys

Standbys are the default, but ten of the fourteen scenarios turned them off, because a promotion spares the copies that they measured. So did the process tests of P3, of an outage of all processes, of the relay and of
an outage of placement. Independent testers then found that [the stand-in ignored standbys](stand-in-ignored-standbys.md) and that [idle volumes never took theirs](reserve-blocked-cached-standbys.md), in the very faults that those tests inject.

All now run with the default settings, and `--variant no-standbys` is the former run. CI runs that variant where full copies are the subject. `random-faults` gave only every second volume a standby, which is now `--variant some-standbys`.

## What had to change

- The streams carry the tenants' load, which is not scaled down with the stored bytes. The scaled copy limit therefore grows by their share, and the scaled bandwidth applies only without standbys.
- The firewall cannot tell a stream from a copy. With standbys, `link-flap` and `link-cut` count the reported rejoin bytes and the stored bytes of replaced members.
- `mass-loss` stopped its four spare servers, which placement took for a correlated failure, so the first run had no standby at all. They are now in maintenance, and every scenario checks that 95% of the volumes have a standby.
- `link-cut` checks that some write was caught up, and its control injects only the faulty catch-up.

## Whether they show the bugs

| Scenario | On the programs without the fixes |
|---|---|
| `placement-outage`, whose server now fails at least 21 s into the outage | 12 of 13 writers got a full copy beside a standby |
| `mass-loss` with writers on half of the volumes, also with fragments of free space | Passed. The writers took all free space, and the reserve blocks nothing in a full zone |
| `mass-loss` with writers on a fifth | 46 volumes kept one copy beside a standby |

`domain-loss` found that [new standbys crowded one server](new-standbys-crowded-one-server.md). `repeated-loss` is new, and found nothing. The 28 runs of CI take 2,100 s in all on a busy machine, which is about 6 minutes with six workers.
