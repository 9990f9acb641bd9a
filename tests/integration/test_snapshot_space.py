"""Snapshots against quotas, and on servers that run out of unreserved space."""

import nbd

from harness import KIB, MIB, connect_nbd, generate_data, read_range, wait_until, write_range
from harness.api import Api
from harness.nbd_client import poll_command


def test_quota_charges_what_snapshots_hold(cluster):
    tenant = Api.load(cluster.config_path).create_tenant("acme", quota={"size_bytes": 14 * MIB})
    volume = tenant.call("POST", "/v1/zones/a/volumes", {"name": "db", "size_bytes": 8 * MIB})
    path = f"/v1/volumes/{volume['id']}"
    handle = connect_nbd(cluster.attach_volume(volume["id"]))

    def wait_for_charge(snapshot_bytes):
        def get_charges():
            usage, = tenant.call("GET", "/v1/zones/a/usage")["tenants"]
            return usage["snapshot_bytes"], usage["charged_bytes"]

        wait_until(lambda: get_charges() == (snapshot_bytes, 8 * MIB + snapshot_bytes),
                   f"snapshots are charged {snapshot_bytes} bytes")
        assert tenant.call("GET", path)["snapshot_bytes"] == snapshot_bytes

    write_range(handle, generate_data(4 * MIB))
    tenant.call("POST", path + "/snapshots", {"name": "one"})
    wait_for_charge(4 * MIB)
    write_range(handle, generate_data(MIB, 1))
    tenant.call("POST", path + "/snapshots", {"name": "two"})
    wait_for_charge(5 * MIB)
    other = {"name": "other", "size_bytes": 2 * MIB}
    refusal = tenant.send("POST", "/v1/zones/a/volumes", other)
    assert refusal.error_code == "quota_exceeded"
    assert "5 MiB by snapshots" in refusal.body["error"]["cause"]

    def is_snapshot_refused():
        """The controller learns of the write within a second."""
        response = tenant.send("POST", path + "/snapshots", {"name": "three"})
        if response.status == 201:
            tenant.call("DELETE", path + "/snapshots/three")
        return response.error_code == "quota_exceeded"

    write_range(handle, generate_data(2 * MIB, 2))
    wait_until(is_snapshot_refused, "a snapshot of 2 MiB more is refused", interval_seconds=1)
    tenant.call("DELETE", path + "/snapshots/one")
    wait_for_charge(4 * MIB)
    tenant.call("POST", "/v1/zones/a/volumes", other)


def test_full_servers_delay_only_the_snapshotted_volume_until_one_is_moved(start_cluster):
    cluster = start_cluster(servers_per_zone=2, server_capacity="64MiB")
    # Writes of 1 MiB stop at 1.75 MiB unreserved, which is below the 3% that snapshots need.
    for name, size in (("db", 24 * MIB), ("neighbor", 32 * MIB + 256 * KIB)):
        cluster.cli.run("volume", "create", name, "--zone", "a", "--size", size, "--tenant", name)
    volume_ids = {volume["name"]: volume["id"]
                  for volume in cluster.cli.run("volume", "list")["volumes"]}
    handle, neighbor = (connect_nbd(cluster.attach_volume(volume_ids[name]))
                        for name in ("db", "neighbor"))
    old_data, new_data = generate_data(12 * MIB), generate_data(12 * MIB, 1)
    write_range(handle, old_data)
    snapshot = volume_ids["db"] + "@one"
    cluster.cli.run("snapshot", "create", snapshot)

    cookies = [handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(new_data[start:start + MIB])),
                                 start) for start in range(0, len(new_data), MIB)]

    def is_waiting():
        handle.poll(20)
        return "waits for snapshot space" in cluster.cli.run_text(
            "volume", "explain", volume_ids["db"])

    while handle.aio_get_direction() & nbd.AIO_DIRECTION_WRITE:
        handle.poll(20)
    wait_until(is_waiting, "volume explain names the cause", 60)
    neighbor_data = generate_data(32 * MIB, 2)
    write_range(neighbor, neighbor_data)
    assert "too little unreserved space" in cluster.cli.run_failing(
        "snapshot", "create", volume_ids["neighbor"] + "@one")
    assert cluster.get_volume(volume_ids["db"])["is_waiting_for_snapshot_space"]

    cluster.start(servers_per_zone=4)
    assert all(poll_command(handle, cookie, 120) for cookie in cookies)
    assert read_range(handle, len(new_data)) == new_data
    assert read_range(neighbor, len(neighbor_data)) == neighbor_data
    reader = connect_nbd(cluster.cli.run("volume", "attach", snapshot, "--read-only")["nbd_uri"])
    assert read_range(reader, len(old_data)) == old_data
