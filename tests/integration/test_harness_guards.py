"""The harness connects to no address that may name a host outside the test's cluster."""

import os
from dataclasses import replace
from unittest import mock

import pytest

from harness.api import Api
from harness.metrics import request_endpoint


@pytest.mark.skipif(os.geteuid() != 0, reason="network namespaces need root")
def test_addresses_are_refused_outside_the_cluster_namespaces(start_cluster):
    cluster = start_cluster(netns=True, metrics=True, servers_per_zone=2)
    server = cluster.list_processes("server")[0]
    assert request_endpoint(cluster, server, "/metrics")[0] == 200
    # With the mock, a broken guard fails the test without sending a packet.
    with mock.patch("socket.create_connection", side_effect=AssertionError("connect was called")):
        with pytest.raises(ValueError, match="only in network namespace"):
            request_endpoint(cluster, replace(server, namespace=None), "/metrics")
        with pytest.raises(ValueError, match="has no metrics_address"):
            request_endpoint(cluster, replace(server, metrics_address=None), "/metrics")
        with pytest.raises(ValueError, match="only in network namespace"):
            Api.load(cluster.config_path)
