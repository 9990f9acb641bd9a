# A volume that refused every call was shown as healthy

**Found by** a tester of the operator's tools, who lost etcd while a resize added a segment on a hung server.

**How it showed.** After `rebuild accept`, `status` counted one unavailable volume, but no listing named it. The volume was `healthy`, and its attach and detach failed.

**Cause.** The calls refuse a volume with any unconfirmed segment. The views looked only at the segments within the volume's size.

**Fix.** The health and the filter `--unhealthy` use the same rule as the calls, and the reason names `rebuild accept-volume`. Confirming such a segment automatically was rejected, because
its missing replica is also evidence of a deletion.

**Cost.** None.

**Test.** `HintTest.RebuildLetsTheMembersCreateASegmentThatAPendingResizeAdds`.
