# A group's revert marked an unconfirmed volume

**Found by** the simulator, in seed 1887. After a restore of etcd, the revert of a snapshot group aborted the controller with `volume ... is unconfirmed`.

**Cause.** A revert first marks each volume of the group as partly reverted. That commit bypassed the check with which a call for a single volume refuses a record that no member has confirmed yet.

**Fix.** The revert is refused as unavailable, before any mark, while a volume of the group is unconfirmed. It costs nothing otherwise.

**Test.** Only `simulator_seeds`, which includes that seed. There is no unit test.
