"""The controller cannot name a reserved standby's disk, so it purges only if any choice fits."""

from harness import MIB
from harness.known_issue import check_promise, mark_known_issue
from test_purges import RESERVED_VOLUME, VOLUMES, start_zone_with_one_empty_server


@mark_known_issue("A create with segments and reserved standbys is refused although it would fit")
def test_segments_with_reserved_standbys_purge_if_one_layout_fits(start_cluster):
    _, api = start_zone_with_one_empty_server(start_cluster)
    response = api.send("POST", VOLUMES, {**RESERVED_VOLUME, "size_bytes": 192 * MIB})
    check_promise(response.status != 507, f"the create is refused: {response.body}")
    assert response.status < 300, response.body
