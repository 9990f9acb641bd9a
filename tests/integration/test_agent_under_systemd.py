"""The packaged unit of the agent, under systemd in a guest, with the kernel's NBD client."""

import json

from harness import connect_nbd, read_range
from harness.agent_guest import install_systemd_and_agent, start_systemd
from harness.api import Api
from harness.linux_guest import LinuxGuest


def test_restart_keeps_the_kernel_device_even_through_a_failed_start(start_cluster, tmp_path):
    cluster = start_cluster(servers_per_zone=2)
    attachment = Api.load(cluster.config_path).call(
        "POST", f"/v1/volumes/{cluster.create_volume('data')['id']}/attach", {"host": "agent-1"})
    root = tmp_path / "initramfs"
    install_systemd_and_agent(root, cluster.get_process("agent-1").config_path.parent)
    body = json.dumps(attachment)
    (root / "request").write_text("POST /v1/attachments HTTP/1.1\r\nHost: agent\r\nConnection: "
                                  f"close\r\nContent-Length: {len(body)}\r\n\r\n{body}")
    addresses = {address.rpartition(":")[2]: address for address in (
        attachment["config"][role]["address"] for role in ("primary", "mirror"))}
    relays = "".join(f",guestfwd=tcp:10.0.2.100:{port}-cmd:socat -lf /dev/null - TCP:{address}"
                     for port, address in addresses.items())
    with LinuxGuest(tmp_path, ["-m", "768", "-cpu", "max",
                               "-netdev", f"user,id=relay,restrict=on{relays}",
                               "-device", "virtio-net-pci,netdev=relay,romfile="]) as guest:
        start_systemd(guest)
        guest.run_command("ifconfig eth0 10.0.2.15 up")
        for port in addresses:
            guest.run_command(f"socat -lf /dev/null TCP-LISTEN:{port},fork TCP:10.0.2.100:{port} &")
        guest.run_command("systemctl start bulkhead@agent")
        reply = guest.run_command(
            "socat -t 60 - UNIX-CONNECT:/run/bulkhead/control.sock,retry=30,shut-none < /request")
        socket_path = reply.partition("socket=")[2].partition('"')[0]
        guest.run_command(f"/sbin/nbd-client -unix {socket_path} /dev/nbd0 -block-size 4096 "
                          "-connections 1 -timeout 0")

        def format_write(index):
            return f"echo {index} | dd of=/dev/nbd0 bs=4096 seek={index} conv=sync,fsync"

        for index in range(3):
            guest.run_command(f"systemctl restart bulkhead@agent && {format_write(index)}")
        guest.run_command("chmod 0 /etc/bulkhead/agent/config.toml")
        guest.run_command("systemctl restart bulkhead@agent")
        guest.run_command(f"{format_write(3)} &")
        guest.run_command("until systemctl show -p NRestarts bulkhead@agent | grep -qv =0; "
                          "do sleep 0.2; done")
        guest.run_command("chmod 600 /etc/bulkhead/agent/config.toml; wait $!")
        guest.run_command("systemctl stop bulkhead@agent")
        assert guest.try_command(format_write(4))[0] != 0
    cluster.cli.run("volume", "detach", "data", "--force")
    assert read_range(connect_nbd(cluster.attach_volume("data")), 5 * 4096)[::4096] == b"0123\0"
