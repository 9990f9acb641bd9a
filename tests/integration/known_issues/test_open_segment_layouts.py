"""A clone with segments and a fetch purges only if any choice of servers fits."""

from harness.known_issue import check_promise, mark_known_issue
from test_purges import VOLUMES, start_zone_with_one_clone_layout


@mark_known_issue("A clone with segments and a fetch is refused although it would fit")
def test_clone_with_segments_and_a_fetch_purges_if_one_layout_fits(start_cluster):
    api, clone = start_zone_with_one_clone_layout(start_cluster)
    response = api.send("POST", VOLUMES, clone)
    check_promise(response.status != 507, f"the create is refused: {response.body}")
    assert response.status < 300, response.body
