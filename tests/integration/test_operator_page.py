"""The operator page in Chromium, which trusts only the region's CA."""

import os
import shlex

from harness import KIB, MIB, connect_nbd, wait_until, write_range
from harness.api import Api
from harness.browser import open_page

# Returns the lowest WCAG contrast ratio of any visible text against its background.
CONTRAST_SCRIPT = """
const parseColor = (text) => text.match(/[\\d.]+/g).map(Number);
const getLuminance = (color) => [0.2126, 0.7152, 0.0722].reduce((sum, weight, index) => {
  const value = color[index] / 255;
  return sum + weight * (value <= 0.04045 ? value / 12.92 : ((value + 0.055) / 1.055) ** 2.4);
}, 0);
const hasText = (element) => [...element.childNodes].some((node) => node.data?.trim());
return Math.min(...[...document.querySelectorAll("body *")].filter(hasText).map((element) => {
  let opacity = 1, background;
  for (let node = element; node; node = node.parentElement) {
    const style = getComputedStyle(node);
    opacity *= style.opacity;
    const color = parseColor(style.backgroundColor);
    if (color[3] !== 0) background ??= color;
  }
  const color = parseColor(getComputedStyle(element).color)
    .map((value, index) => opacity * value + (1 - opacity) * background[index]);
  const luminances = [color, background].map(getLuminance);
  return (Math.max(...luminances) + 0.05) / (Math.min(...luminances) + 0.05);
}));
"""


def test_browser_refuses_the_page_until_it_trusts_the_ca(shared_cluster):
    with open_page(Api.load(shared_cluster.config_path), trusts_ca=False) as page:
        page.wait_for_text("body", "ERR_CERT_AUTHORITY_INVALID")


def test_page_says_why_it_has_no_access(cluster):
    api = Api.load(cluster.config_path)
    with open_page(api) as page:
        page.type_line("token", "wrong")
        page.wait_for_text("#sign-in-error", "the token is not")
        page.type_line("token", api.create_tenant("acme").token)
        page.wait_for_text("#sign-in-error", "requires an operator")
        assert page.count_elements("[data-zone]") == 0

        issued = api.call("POST", "/v1/tokens", {"tenant": "on-call", "role": "operator"})
        page.type_line("token", issued["token"])
        page.wait_for_text("#region-summary", "1 of 1 zones answer")
        cluster.cli.run("token", "revoke", issued["claims"]["id"])
        page.wait_for_text("#sign-in-error", "is revoked")

        brief = api.create_tenant("brief", role="operator", lifetime_seconds=1)
        page.type_line("token", brief.token)
        page.wait_for_text("#sign-in-error", "has expired")

        page.type_line("token", api.token)
        page.wait_for_text("#region-summary", "1 of 1 zones answer")
        cluster.stop_processes(*(process.name for process in cluster.list_processes("api")))
        page.wait_for_text("#region-summary", f"the API at {api.address} does not answer")
        page.driver.find_element("id", "sign-out").click()
        page.type_line("token", api.token)
        page.wait_for_text("#sign-in-error", f"the API at {api.address} does not answer")


def test_page_follows_failures_with_one_zone_dark(start_cluster):
    cluster = start_cluster(zones=2, domains=2)
    api = Api.load(cluster.config_path)
    volume = cluster.create_volume("orders")
    cluster.set_budget("0")
    handle = connect_nbd(cluster.attach_volume("orders"))
    handle.pwrite(bytes(4096), 0)
    with open_page(api) as page:
        page.type_line("token", api.token)
        page.wait_for_text("#region-summary", "2 of 2 zones answer, with 8 of 8 servers up")
        page.wait_for_text("[data-zone=a] .traffic", "the budget is 0")

        dark_names = [process.name for process in cluster.list_processes(zone="b")]
        cluster.pause_processes(*dark_names)
        page.wait_for_text("[data-zone=b] h2", "not answering")
        page.wait_for_text("[data-zone=b] .stalls", "unknown")
        volume = cluster.get_volume("a/orders")
        cluster.kill_processes(volume["mirror"], volume["primary"])
        handle.aio_pwrite(bytes(4096), 0)
        page.wait_for_text("[data-zone=a] h2", "volumes unavailable")
        page.wait_for_text("[data-zone=a] .stalls", "orders")
        page.wait_for_text("[data-zone=a] .flagged", f"{volume['mirror']}\tdown\tStart it")
        assert page.count_elements("[data-zone=a] .racks .down") == 2
        for domain in ("a-domain-1", "a-domain-2"):
            assert f"{domain}: 1/2 up" in page.get_text("[data-zone=a]")
        # The servers that are up hold nothing.
        assert "Spare\n100%" in page.get_text("[data-zone=a] .figures")
        for scheme in ("light", "dark"):
            page.driver.execute_cdp_cmd("Emulation.setEmulatedMedia", {
                "features": [{"name": "prefers-color-scheme", "value": scheme}]})
            assert page.driver.execute_script(CONTRAST_SCRIPT) >= 4.5

        cluster.resume_processes(*dark_names)
        page.wait_for_text("[data-zone=b] h2", "healthy")
        assert page.list_script_errors() == []


def test_search_leads_to_a_volume_its_server_and_its_tenant(cluster):
    api = Api.load(cluster.config_path)
    cluster.cli.run("volume", "create", "orders-db", "--zone", "a", "--size", "64MiB",
                    "--tenant", "acme")
    volume = cluster.cli.run("volume", "show", "a/orders-db", "--tenant", "acme")
    handle = connect_nbd(cluster.attach_volume(volume["id"]))
    write_range(handle, os.urandom(4 * MIB))
    cluster.set_budget("0")
    with open_page(api) as page:
        page.type_line("token", api.token)
        page.wait_for_text("#region-summary", "1 of 1 zones answer")
        page.type_line("query", "DERS")
        page.follow_link("orders-db")
        page.wait_for_text("#volume", "4.0 MiB of 64 MiB")

        mirror = cluster.get_volume(volume["id"])["mirror"]
        cluster.kill_processes(mirror)
        handle.aio_pwrite(bytes(4 * KIB), 0)
        page.wait_for_text("#volume .explanation", "It is not writable")
        page.wait_for_text("#volume .recovery", "bulkhead recovery set-budget --zone a 20%")
        cluster.cli.run("recovery", "set-budget", "--zone", "a", "20%", "--copy-limit", "300KiB/s")
        wait_until(lambda: page.count_elements("#volume progress"), "the copy's progress is shown")
        cluster.set_budget("20%")
        page.wait_for_text("#volume .events", f"replaced {mirror}, because {mirror} was down")

        page.follow_link(cluster.get_volume(volume["id"])["primary"])
        page.wait_for_text("#server .volumes", "orders-db")
        page.follow_link("acme")
        page.wait_for_text("#tenant", "Provisioned\n64 MiB")
        assert page.list_script_errors() == []


def test_many_stalls_of_a_long_tenant_name_fit_a_phone_and_keep_the_selection(start_cluster):
    cluster = start_cluster(servers_per_zone=2)
    api = Api.load(cluster.config_path)
    tenant = api.create_tenant("t" * 63)
    volumes = [tenant.call("POST", "/v1/zones/a/volumes", {"name": f"v{index}", "size_bytes": MIB})
               for index in range(10)]
    handles = [connect_nbd(cluster.attach_volume(volume["id"])) for volume in volumes]
    cluster.kill_processes(volumes[0]["mirror"])
    for handle in handles:
        handle.aio_pwrite(bytes(4 * KIB), 0)
    with open_page(api) as page:
        page.type_line("token", api.token)
        page.wait_for_text(".stalls h3", "8 of 10 shown")
        page.follow_link("8 of 10 shown")
        wait_until(lambda: page.count_elements(".stalls tbody tr") == 10, "all stalls are listed")
        page.wait_for_text(".volumes", "v9")

        page.driver.execute_script(
            "getSelection().selectAllChildren(document.querySelector('.flagged td a'))")
        stalls = page.get_text(".stalls")
        wait_until(lambda: page.get_text(".stalls") != stalls, "a poll has changed the page")
        assert page.driver.execute_script("return `${getSelection()}`") == volumes[0]["mirror"]

        for width in (1500, 700, 360):
            page.driver.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", {
                "width": width, "height": 800, "deviceScaleFactor": 1, "mobile": False})
            assert page.driver.execute_script(
                "return document.documentElement.scrollWidth") <= width


def test_server_mode_is_not_guessed_while_placement_is_down(cluster):
    api = Api.load(cluster.config_path)
    api.call("PUT", "/v1/zones/a/servers/a-server-1/mode", {"mode": "draining"})
    with open_page(api) as page:
        page.type_line("token", api.token)
        page.wait_for_text(".flagged", "a-server-1\tdraining")
        cluster.kill_processes(*(process.name for process in cluster.list_processes("placement")))
        page.wait_for_text(".stalls", "unknown")
        assert "a-server-1\tdraining" in page.get_text(".flagged")
        page.driver.refresh()
        wait_until(lambda: page.count_elements(".racks .unknown") == 4, "no server is drawn as up")


def run_printed_command(cluster, page, selector):
    wait_until(lambda: page.get_text(f"{selector} code"), f"{selector} shows a command")
    program, *arguments = shlex.split(page.get_text(f"{selector} code"))
    assert program == "bulkhead"
    cluster.cli.run(*arguments)


def test_stalled_segments_are_one_volume_and_the_printed_remedy_works(cluster):
    api = Api.load(cluster.config_path)
    volume = cluster.cli.run("volume", "create", "db", "--zone", "a", "--size", "16MiB",
                             "--segment-size", "1MiB")
    first, *others = volume["segments"]
    members = [segment[role] for segment in others for role in ("primary", "mirror")]
    server = max({*members} - {first["primary"], first["mirror"]}, key=members.count)
    assert members.count(server) > 1
    cluster.set_budget("0")
    handle = connect_nbd(cluster.attach_volume("db"))
    cluster.kill_processes(server)
    writes = [handle.aio_pwrite(bytes(4 * KIB), segment["offset"]) for segment in others]
    wait_until(lambda: handle.poll(100) >= 0 and members.count(server) == sum(
        entry["has_waiting_writer"]
        for entry in api.call("GET", "/v1/zones/a/recovery")["entries"]), f"{writes} wait")
    assert cluster.get_recovery_status()["waiting_writer_count"] == 1
    with open_page(api) as page:
        page.type_line("token", api.token)
        page.wait_for_text(".queue", "zero budget")
        page.wait_for_text(".stalls tbody", "db")
        assert page.count_elements(".stalls tbody tr") == 1
        page.type_line("query", "a/db")
        page.wait_for_text("#results .volumes", server)
        page.follow_link("db")
        page.wait_for_text("#volume .figures", server)
        run_printed_command(cluster, page, "#volume .recovery")
        page.wait_for_text("#volume h2", "healthy")
        assert page.list_script_errors() == []


def test_open_view_calls_nothing_healthy_that_it_cannot_see(cluster):
    api = Api.load(cluster.config_path)
    deleted, volume = cluster.create_volume("deleted"), cluster.create_volume("db")
    with open_page(api) as page:
        page.type_line("token", api.token)
        page.wait_for_text("#region-summary", "1 of 1 zones answer")
        page.type_line("query", deleted["id"])
        page.wait_for_text("#volume h2", "healthy")
        cluster.cli.run("volume", "delete", "deleted")
        page.wait_for_text("#volume h2", "not found")
        page.type_line("query", " ")
        page.wait_for_text("[data-zone=a] h2", "healthy")

        controllers = [process.name for process in cluster.list_processes("controller")]
        for route, selector, state in ((f"volume/{volume['id']}", "#volume h2 .status", "healthy"),
                                       ("server/a/a-server-1", "#server h2 .status", "up")):
            page.driver.execute_script("location.hash = arguments[0]", f"/{route}")
            page.wait_for_text(selector, state)
            cluster.pause_processes(*controllers)
            page.wait_for_text(selector, "unknown")
            cluster.resume_processes(*controllers)
        assert page.list_script_errors() == []


def test_page_names_a_blocked_drain_and_an_empty_server(start_cluster):
    cluster = start_cluster(servers_per_zone=3)
    api, volume = Api.load(cluster.config_path), cluster.create_volume("db")
    (empty_server,) = {process.name for process in cluster.list_processes("server")} - {
        volume["primary"], volume["mirror"]}
    cluster.stop_processes(empty_server)
    cluster.cli.run("server", "drain", volume["mirror"], "--zone", "a", "--no-wait")
    with open_page(api) as page:
        page.type_line("token", api.token)
        page.wait_for_text(".flagged", "No volume has a replica on it")
        page.wait_for_text(".flagged", "the drain may not finish: no ")
        run_printed_command(cluster, page, ".flagged")
        wait_until(lambda: "draining" not in page.get_text(".flagged"), "it is in service")


def test_page_says_that_a_drain_has_finished(cluster):
    api = Api.load(cluster.config_path)
    cluster.cli.run("server", "drain", cluster.create_volume("db")["mirror"], "--zone", "a")
    with open_page(api) as page:
        page.type_line("token", api.token)
        page.wait_for_text(".flagged", "The drain has finished")


def test_stalled_volume_has_no_latency_and_the_chart_follows_a_lower_budget(cluster):
    api, volume = Api.load(cluster.config_path), cluster.create_volume("db")
    handle = connect_nbd(cluster.attach_volume("db"))
    with open_page(api) as page:
        page.type_line("token", api.token)
        page.wait_for_text(".traffic", " of ")
        cluster.set_budget("1MiB/s")
        page.wait_for_text(".traffic", " of 1.0 MiB/s")
        limit_height = page.driver.execute_script(
            "const points = document.querySelector('.traffic polyline').points;"
            "return points.getItem(points.length - 1).y")
        assert limit_height < 20  # The upper half of the chart.

        cluster.set_budget("0")
        cluster.kill_processes(volume["mirror"])
        handle.aio_pwrite(bytes(4 * KIB), 0)
        page.wait_for_text(".stalls tbody", "db")
        assert " 0.0 ms" not in page.get_text(".stalls").replace("\t", " ")
        page.follow_link("db")
        page.wait_for_text("#volume .explanation", "It is not writable")
        assert "\n0.0 ms" not in page.get_text("#volume").replace(" 0.0", "\n0.0")
        assert page.list_script_errors() == []


# Fails the first request after each load of the page.
FAILING_REQUEST_SCRIPT = """
const fetchOriginal = fetch;
fetch = () => {
  fetch = fetchOriginal;
  return Promise.reject(new TypeError("failed"));
};
"""


def test_failed_request_after_a_reload_does_not_sign_out(shared_cluster):
    api = Api.load(shared_cluster.config_path)
    with open_page(api) as page:
        page.type_line("token", api.token)
        page.wait_for_text("#region-summary", "zones answer")
        page.driver.execute_cdp_cmd("Page.addScriptToEvaluateOnNewDocument",
                                    {"source": FAILING_REQUEST_SCRIPT})
        page.driver.refresh()
        page.wait_for_text("#region-summary", "zones answer")
        assert page.get_text("#sign-in-error") == ""


# Makes each zone's real reply list 1,000 servers in racks of 20, with two racks down and
# one server that has lost a disk.
LARGE_ZONE_SCRIPT = """
const fetchOriginal = fetch;
fetch = async (url, options) => {
  const response = await fetchOriginal(url, options);
  if (!response.ok || !url.includes("/servers?")) return response;
  const { servers: [server], summary } = await response.json();
  const servers = Array.from({ length: 1000 }, (_, index) => ({
    ...server, name: `server-${index}`, rack: `rack-${Math.floor(index / 20)}`,
    is_up: index < 99 || index >= 140, up_shard_count: index < 100 || index >= 140 ? 1 : 0,
    provisioned_bytes: Math.floor(server.capacity_bytes * (30 + index * 37 % 60) / 100),
  }));
  return Response.json(
    { servers, summary: { ...summary, server_count: 1000, up_server_count: 959 } });
};
"""


def test_page_shows_and_searches_1000_servers(shared_cluster):
    api = Api.load(shared_cluster.config_path)
    with open_page(api) as page:
        page.driver.execute_script(LARGE_ZONE_SCRIPT)
        page.type_line("token", api.token)
        page.wait_for_text("[data-zone=a] .figures", "959/1000")
        assert page.count_elements("[data-zone=a] .racks .server") == 1000
        assert page.count_elements("[data-zone=a] .racks .down") == 40
        assert "rack-4\tserver-99\tpartial" in page.get_text(".flagged")
        assert page.driver.execute_script(
            "return document.querySelector('.queue').getBoundingClientRect().bottom") < 600
        page.follow_link("8 of 41 shown")
        wait_until(lambda: page.count_elements(".servers tbody tr") == 1000, "all are listed")
        page.type_line("query", "server-139")
        page.wait_for_text("#results .servers", "server-139\track-6\tdown")
        page.follow_link("server-139")
        page.wait_for_text("#server .remedy", "Start it")
