"""A tenant is charged for the data that its snapshots hold, and for nothing else."""

from harness import KIB, MIB, connect_nbd, generate_data, poll_command, wait_until, write_range
from harness.known_issue import repeat_for
from harness.retrying_api import RetryingApi

VOLUMES = "/v1/zones/a/volumes"
VOLUME = f"{VOLUMES}/db"
SIZE = 8 * MIB


def create_full_volume(start_cluster):
    """Returns the cluster, the owner's client, and an NBD connection to the volume."""
    cluster = start_cluster(servers_per_zone=3, server_capacity="128MiB")
    tenant = RetryingApi.load(cluster.config_path).create_tenant("owner")
    volume = tenant.call("POST", VOLUMES, {"name": "db", "size_bytes": SIZE})
    handle = connect_nbd(cluster.attach_volume(volume["id"]))
    write_range(handle, generate_data(SIZE))
    wait_for_field(tenant, "used_bytes", SIZE)
    return cluster, tenant, handle


def wait_for_field(tenant, field, expected):
    wait_until(lambda: tenant.call("GET", VOLUME)[field] == expected, f"{field} is {expected}", 60)


def detach_volume(cluster, tenant, handle):
    handle.shutdown()
    cluster.cli.run("volume", "detach", tenant.call("GET", VOLUME)["id"])


def get_charged_bytes(tenant):
    usage = tenant.call("GET", "/v1/zones/a/usage")
    return sum(entry["charged_bytes"] for entry in usage["tenants"])


def test_delete_frees_the_quota_of_snapshots(start_cluster):
    cluster, tenant, handle = create_full_volume(start_cluster)
    detach_volume(cluster, tenant, handle)
    tenant.call("POST", f"{VOLUME}/snapshots", {"name": "one"})
    wait_for_field(tenant, "snapshot_bytes", SIZE)
    tenant.call("DELETE", VOLUME)
    wait_until(lambda: get_charged_bytes(tenant) == 0, "nothing is charged", 3)
    for _ in repeat_for(3):  # A new controller starts without the servers' figures.
        assert get_charged_bytes(tenant) == 0, "the charge has returned"
    tenant.call("POST", f"{VOLUME}/undelete")
    wait_until(lambda: get_charged_bytes(tenant) == 2 * SIZE, "the snapshot is charged again")


def test_snapshot_of_a_trimmed_volume_is_free(start_cluster):
    _, tenant, handle = create_full_volume(start_cluster)
    assert poll_command(handle, handle.aio_trim(SIZE, 0), 60)
    wait_for_field(tenant, "used_bytes", 0)
    tenant.call("POST", f"{VOLUME}/snapshots", {"name": "one"})
    for _ in repeat_for(5):
        charge = tenant.call("GET", VOLUME)["snapshot_bytes"]
        assert not charge, f"snapshot_bytes is {charge}"


def test_move_does_not_raise_the_snapshot_charge(start_cluster):
    cluster, tenant, handle = create_full_volume(start_cluster)
    tenant.call("POST", f"{VOLUME}/snapshots", {"name": "one"})
    for offset in range(0, SIZE, 256 * KIB):
        write_range(handle, generate_data(4 * KIB, 1), offset)
    wait_for_field(tenant, "snapshot_bytes", SIZE)
    volume = cluster.get_volume(tenant.call("GET", VOLUME)["id"])
    for server in (volume["mirror"], volume["primary"]):
        cluster.cli.run("volume", "move", volume["id"], "--from", server)
        for _ in repeat_for(5):
            charge = tenant.call("GET", VOLUME)["snapshot_bytes"] or 0
            assert charge <= SIZE, f"snapshot_bytes rose from {SIZE} to {charge}"
    wait_for_field(tenant, "snapshot_bytes", SIZE)


def test_undelete_restores_used_bytes(start_cluster):
    cluster, tenant, handle = create_full_volume(start_cluster)
    detach_volume(cluster, tenant, handle)
    for _ in repeat_for(12):  # The primary's last reports of the writes hide the bug.
        tenant.call("DELETE", VOLUME)
        tenant.call("POST", f"{VOLUME}/undelete")
        assert tenant.call("GET", VOLUME)["used_bytes"] == SIZE
