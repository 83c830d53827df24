"""The status page in headless Chromium. PAGESTORE_SCREENSHOT_DIRECTORY keeps screenshots."""

import json
import os
import signal
import subprocess
import tempfile
from urllib.parse import urlencode

import pytest
from selenium import webdriver
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By
from selenium.webdriver.support.select import Select

from tests.support.admin_api import SPECIFICATION, HttpClient, create_token
from tests.support.cluster import BUILD_DIRECTORY, wait_until

MARKUP_NAME = "<img src=x onerror=alert(1)>&amp;#?/"


@pytest.fixture
def browser():
    options = webdriver.ChromeOptions()
    for argument in [
        "headless",
        "no-sandbox",
        "disable-dev-shm-usage",
        "no-proxy-server",
        "window-size=1300,1300",
        "host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
    ]:
        options.add_argument(f"--{argument}")
    options.accept_insecure_certs = True  # test_access.py verifies the certificate.
    options.set_capability("goog:loggingPrefs", {"browser": "ALL"})
    # Chromium leaves a directory in TMPDIR, whose path must be short enough for a socket.
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as directory:
        service = Service("/usr/bin/chromedriver", env={**os.environ, "TMPDIR": directory})
        with webdriver.Chrome(service=service, options=options) as driver:
            yield driver


def read_rows(browser, selector):
    """Returns the texts of the cells of each row, read in one step because the page redraws."""
    script = """return [...document.querySelectorAll(arguments[0] + " tbody tr")]
        .map((row) => [...row.cells].map((cell) => cell.textContent))"""
    return browser.execute_script(script, selector)


def wait_for_row(browser, selector, predicate):
    def find_row():
        return next(filter(predicate, read_rows(browser, selector)), None)

    return wait_until(find_row, f"{selector} has the expected row")


def wait_for_names(browser, predicate):
    def find_names():
        names = [row[0] for row in read_rows(browser, "#databases")]
        return names if names and predicate(names) else None

    return wait_until(find_names, "the expected databases are listed")


def click_link(browser, selector, text):
    script = """[...document.querySelectorAll(arguments[0] + " a")]
        .find((link) => link.textContent === arguments[1]).click()"""
    browser.execute_script(script, selector, text)


def save_screenshot(browser, name):
    if directory := os.environ.get("PAGESTORE_SCREENSHOT_DIRECTORY"):
        browser.save_screenshot(f"{directory}/{name}.png")


def open_page(browser, client):
    browser.get(f"http://{client.address}/#token={client.token}")


def wait_for_health(browser, *expected_texts):
    def has_texts():
        text = browser.execute_script("return document.getElementById('health')?.textContent ?? ''")
        return all(expected in text for expected in expected_texts)

    wait_until(has_texts, f"the line of health contains {expected_texts}")


def check_split(browser, cluster):
    with cluster.hold_at_hook("hold.split.staged"):
        split = cluster.start_command("shard", "split", "shop", "--shard=2")
        wait_for_row(browser, "#splits", lambda row: row[:3] == ["shop", "2 → 5, 6", "running"])
    cutover_lsn = json.loads(split.communicate()[0])["cutover_lsn"]
    wait_for_row(browser, "#splits", lambda row: row[2:4] == ["committed", cutover_lsn])


def check_drawn_ranges(browser):
    script = """const bar = document.querySelector("#database .ranges").getBoundingClientRect();
        return [...document.querySelectorAll("#database .range")].map((range) => {
          const box = range.getBoundingClientRect();
          return [(box.left - bar.left) / bar.width, (box.right - bar.left) / bar.width, box.top];
        })"""
    boxes = browser.execute_script(script)
    rows = read_rows(browser, "#database section:last-child")
    assert len(boxes) == len(rows) == 6
    for (left, right, _), row in zip(boxes, rows, strict=True):
        expected = [int(text, 16) / 2**32 for text in row[3].split("-")]
        assert [left, right] == pytest.approx(expected, abs=0.005)
    assert boxes[4][2] == boxes[5][2] > boxes[1][2]


@pytest.mark.expects_events("corruption_found", "image_failed")
def test_page_shows_load_split_quarantine_and_failed_node(start_cluster, browser, write_workload):
    cluster = start_cluster(
        "--controllers=2", "--shard-servers=3", "--workers=1", "--memory-mib=512", has_hooks=True
    )
    cluster.run("database", "create", MARKUP_NAME, "--shards=16")
    # From the start, while the visibility map still has bits to clear.
    cluster.activate_hook("defect.router.drop_vm_clears")
    cluster.start_command("bench", "--workload", write_workload(duration_seconds=600))
    browser.get(cluster.run_json("cluster", "status-page")["url"])
    row = wait_for_row(browser, "#databases", lambda row: row[0] == "shop" and row[3] != "0")
    assert row[1] == "4" and row[5].endswith("B")
    check_split(browser, cluster)

    wait_until(lambda: cluster.run("audit", "shop", check=False).returncode == 1, "an audit fails")
    wait_for_row(browser, "#quarantine", lambda row: row[0] == "shop" and ":vm:" in row[3])
    cluster.kill_node("log-3")
    wait_for_row(browser, "#nodes", lambda row: row[:3] == ["log-3", "log-server", "down"])
    assert read_rows(browser, "#nodes")[0][0] == "log-3"
    save_screenshot(browser, "overview")

    click_link(browser, "#databases", "shop")
    wait_for_row(browser, "#database", lambda row: row[0] == "2" and row[1].startswith("sealed"))
    wait_for_row(browser, "#database", lambda row: "quarantine" in row[1])
    check_drawn_ranges(browser)
    save_screenshot(browser, "database")

    click_link(browser, "#databases", MARKUP_NAME)
    wait_for_row(browser, "#database", lambda row: row[0] == "16")
    assert MARKUP_NAME in browser.execute_script(
        "return document.querySelector('#database h2').textContent"
    )
    assert browser.find_elements(By.TAG_NAME, "img") == []
    urls = browser.execute_script(
        "return performance.getEntriesByType('resource').map((entry) => entry.name)"
    )
    assert {url.split("/")[2] for url in urls} == {browser.current_url.split("/")[2]}
    assert browser.get_log("browser") == []


def test_page_searches_and_pages_through_30000_databases(start_cluster, browser):
    cluster = start_cluster("--controllers=1", "--shard-servers=2", "--memory-mib=2048")
    command = [BUILD_DIRECTORY / "fleet_client", "create-databases", "30000"]
    subprocess.run(command, check=True, env=cluster.environment)
    names = [database["name"] for database in cluster.run_json("database", "list")["databases"]]
    open_page(browser, HttpClient.connect(cluster))
    wait_for_names(browser, lambda listed: listed == names[:25])
    assert "30,000" in browser.find_element(By.ID, "totals").text
    browser.find_element(By.ID, "next-page").click()
    wait_for_names(browser, lambda listed: listed == names[25:50])
    save_screenshot(browser, "fleet")
    browser.find_element(By.ID, "previous-page").click()
    wait_for_names(browser, lambda listed: listed == names[:25])
    browser.find_element(By.ID, "search").send_keys("2999")
    wait_for_names(browser, lambda listed: listed == [name for name in names if "2999" in name])
    assert not browser.find_element(By.ID, "next-page").is_enabled()
    Select(browser.find_element(By.ID, "order")).select_by_value("load")
    wait_until(lambda: read_rows(browser, "#databases") == [], "idle databases are hidden")


def test_page_of_a_standby_moves_and_reports_a_lost_controller(cluster, api, browser):
    active_name = cluster.find_active_controller()
    (standby_name,) = {"controller-1", "controller-2"} - {active_name}
    open_page(browser, HttpClient.connect(cluster, standby_name))
    wait_for_row(browser, "#nodes", lambda row: row[:3] == [standby_name, "controller", "standby"])
    assert api.address in browser.current_url and "token" not in browser.current_url
    cluster.kill_node(active_name)
    wait_until(lambda: "Cannot update" in browser.find_element(By.ID, "error").text, "it says so")
    cluster.find_active_controller()
    cluster.start_node(active_name)
    wait_for_row(browser, "#nodes", lambda row: row[:3] == [active_name, "controller", "standby"])


def test_page_asks_for_a_token(cluster, api, browser):
    browser.get(f"http://{api.address}/")
    field = browser.find_element(By.ID, "token")
    wait_until(field.is_displayed, "the form appears")
    field.send_keys("invalid\n")
    wait_until(browser.find_element(By.ID, "error").is_displayed, "the token is refused")
    field.send_keys("токен\n")
    wait_until(lambda: "ASCII" in browser.find_element(By.ID, "error").text, "the cause is shown")
    field.send_keys(create_token(cluster, "monitor") + "\n")
    wait_for_row(browser, "#nodes", lambda row: row[0] == "shard-1")


def test_token_of_a_database_opens_that_database(cluster, api, browser):
    cluster.run("database", "create", "Москва", "--shards=1")
    open_page(browser, HttpClient(api.address, create_token(cluster, "read", "--database=Москва")))
    wait_for_health(browser, "Healthy: this database")
    wait_for_row(browser, "#database", lambda row: row[:2] == ["1", "active"])
    assert not browser.find_elements(By.LINK_TEXT, "Databases")
    cluster.run("database", "delete", "Москва")
    cluster.run("database", "create", "Москва", "--shards=1")
    error = browser.find_element(By.ID, "error")
    wait_until(lambda: "an earlier database" in error.text, "the refusal names its cause")


def test_similar_names_are_distinguishable(cluster, api, browser):
    for name in [" ", "a  b", "a b", os.fsdecode(b"c\xfe"), os.fsdecode(b"c\xff")]:
        cluster.run("database", "create", name, "--shards=1")
    open_page(browser, api)
    expected_names = ['" "', '"a  b"', "a b", "c\ufffd (ID 4)", "c\ufffd (ID 5)"]
    assert wait_for_names(browser, bool) == expected_names
    browser.find_element(By.ID, "search").send_keys("A B ")
    wait_for_names(browser, lambda names: names == ["a b"])
    cluster.run("database", "create", "Москва", "--shards=1")
    browser.find_element(By.ID, "search").clear()
    browser.find_element(By.ID, "search").send_keys("москва")
    wait_for_names(browser, lambda names: names == ["Москва"])


def test_updates_keep_the_selection_and_report_a_killed_controller(cluster, api, browser):
    cluster.run("database", "create", "db", "--shards=1")
    active_name = cluster.find_active_controller()
    open_page(browser, api)
    wait_for_names(browser, lambda names: names == ["db"])
    link = browser.find_element(By.LINK_TEXT, "db")
    browser.execute_script(
        "arguments[0].focus(); getSelection().selectAllChildren(arguments[0])", link
    )
    cluster.run("database", "create", "later", "--shards=1")
    wait_for_names(browser, lambda names: names == ["db", "later"])
    assert browser.execute_script("return getSelection().toString()") == "db"
    assert browser.switch_to.active_element == link
    cluster.kill_node(active_name)
    wait_for_health(browser, "Unknown", f"no answer from {active_name}")


def test_page_of_a_paused_controller_is_stale_and_links_to_the_standby(cluster, api, browser):
    active_name = cluster.find_active_controller()
    (standby_name,) = {"controller-1", "controller-2"} - {active_name}
    standby = HttpClient.connect(cluster, standby_name)
    open_page(browser, api)
    wait_for_health(browser, "Healthy")
    cluster.pause_node(active_name)
    wait_for_health(browser, "Unknown", f"no answer from {active_name}")
    assert browser.find_elements(By.CSS_SELECTOR, "body.is-stale")
    assert standby.address in cluster.run_json("cluster", "status-page")["url"]
    click_link(browser, "#health", f"Open {standby_name}")
    wait_for_health(browser, "Degraded", f"down: {active_name}")
    cluster.resume_node(active_name)
    wait_for_health(browser, "Healthy")


@pytest.mark.expects_events("object_store_refused", "object_store_unconfirmed")
def test_health_covers_the_object_store_etcd_and_the_standby(cluster, api, browser):
    open_page(browser, api)
    wait_for_health(browser, "Healthy")
    (standby_name,) = {"controller-1", "controller-2"} - {cluster.find_active_controller()}
    cluster.kill_node(standby_name)
    wait_for_health(browser, f"Degraded: down: {standby_name}.")
    cluster.pause_node("etcd-1")
    wait_for_health(browser, "Degraded: this page is not current", "the check of etcd fails")
    cluster.resume_node("etcd-1")
    wait_for_health(browser, f"Degraded: down: {standby_name}.")
    (cluster.directory / "objects").rename(cluster.directory / "moved_objects")
    wait_for_health(browser, "Degraded: the check of the object store fails")


def test_health_names_a_role_without_capacity_for_the_loss_of_a_zone(api, browser):
    open_page(browser, api)
    document = api.call("GET", "/v1/cluster")
    assert [entry["role"] for entry in document["capacity"]] == ["log-server", "shard-server"]
    script = """const [cluster, resolve] = arguments;
        import(new URL("health.js", document.querySelector("script[type=module]").src))
          .then((health) => resolve(health.listNodeProblems(cluster, [])))"""
    assert browser.execute_async_script(script, document) == []
    document["capacity"][1].update(
        lacks_capacity_for_zone_loss=True, utilization_after_zone_loss_percent=90
    )
    assert browser.execute_async_script(script, document) == [
        "after the loss of a zone, each shard-server would be 90% busy"
    ]


def test_shard_is_unavailable_without_its_server_and_never_falsely_empty(
    start_cluster, browser, tmp_path
):
    cluster = start_cluster("--shard-servers=1", "--workers=1", "--memory-mib=1024")
    workload = tmp_path / "workload.toml"
    workload.write_text(
        "duration_seconds = 0.1\nwarmup_seconds = 0\nfloor_seconds = 0\n"
        '[[databases]]\nname = "db"\nshards = 1\nsize_mib = 8\n'
    )
    cluster.run("bench", f"--workload={workload}")
    browser.get(cluster.run_json("cluster", "status-page")["url"] + "&database=db")
    wait_for_health(browser, "Healthy")

    # The shard flushes on SIGTERM, and is closed after the restart.
    cluster.signal_nodes(signal.SIGTERM, "shard-1")
    wait_until(lambda: not cluster.get_node("shard-1").pid, "shard-1 has exited")
    wait_for_health(browser, "down: shard-1", 'unavailable shards in "db"')
    row = wait_for_row(browser, "#database", lambda row: row[1] == "unavailable")
    assert not row[-1].endswith("B")
    cluster.start_node("shard-1")
    wait_for_health(browser, "Healthy")
    assert read_rows(browser, "#database")[0][7] != "0 B"
    assert cluster.run_json("shard", "status", "db")["replicas"][0]["stored_bytes"] != 0


def test_page_creates_and_shows_a_branch(cluster, api, browser, load_database):
    lsn = load_database(cluster)
    browser.get(f"http://{api.address}/#token={api.token}&database=db")
    name_input = browser.find_element(By.ID, "branch-name")
    wait_until(name_input.is_displayed, "the form is shown")
    name_input.send_keys("db\n")
    status = browser.find_element(By.ID, "branch-status")
    wait_until(lambda: "already exists" in status.text, "the refusal is shown")
    name_input.send_keys("-test\n")
    view = browser.find_element(By.ID, "database")
    wait_until(lambda: "branch of db" in view.text.lower(), "the branch is shown")
    assert cluster.show_database("db-test")["branch"]["lsn"] == lsn
    click_link(browser, "#database", "Databases")
    wait_for_names(browser, lambda names: "db" in names)
    click_link(browser, "#databases", "db")
    wait_for_row(browser, "#branches", lambda row: row == ["db-test", lsn])
    name_input.send_keys("earlier")
    browser.find_element(By.ID, "branch-time").send_keys("yesterday\n")
    wait_until(lambda: "is not a timestamp" in status.text, "the time has reached the API")


def test_merged_shard_lies_below_both_parents_and_odd_names_are_links(cluster, api, browser):
    names = ["\u200b", "\ufffd"]
    for name in names:
        cluster.run("database", "create", name, "--shards=4")
    cluster.run("shard", "split", names[0], "--shard=2")
    api.call(
        "POST",
        "/v1/databases/{database}/shards/{shard}/merge",
        {"with": 5},
        database=names[0],
        shard=1,
    )
    open_page(browser, api)
    assert wait_for_names(browser, bool) == ["\\u{200b}", "\ufffd"]
    assert browser.find_elements(By.LINK_TEXT, "\ufffd")
    click_link(browser, "#databases", "\\u{200b}")
    assert wait_for_row(browser, "#database", lambda row: row[0] == "7")[2] == "1, 5"
    script = """return [...document.querySelectorAll("#database .ranges")]
        .map((bar) => [...bar.children].map((range) => range.textContent).join(" "))"""
    assert browser.execute_script(script) == ["1 2 3 4", "5 6", "7"]


@pytest.mark.parametrize(
    ("node_names", "expected_text"),
    [(["shard-1"], 'unavailable shards in "db"'), (["log-1", "log-2"], 'from the log of "db"')],
)
def test_idle_database_without_its_servers_is_unavailable(
    start_cluster, browser, node_names, expected_text
):
    cluster = start_cluster("--controllers=1", "--shard-servers=1", "--workers=1")
    cluster.run("database", "create", "db", "--shards=1")
    api = HttpClient.connect(cluster)
    cluster.kill_node(*node_names)
    open_page(browser, api)
    wait_for_health(browser, expected_text)
    wait_for_row(browser, "#databases", lambda row: row[0] == "db" and row[-1] == "unavailable")
    assert api.call("GET", "/v1/activity", order="load")["databases"][0]["name"] == "db"


def open_database_page(browser, client, name):
    """Returns the branch form's name field."""
    browser.get(f"http://{client.address}/#{urlencode({'token': client.token, 'database': name})}")
    wait_for_text(browser, "#database h2", f"/ {name}")
    field = browser.find_element(By.ID, "branch-name")
    wait_until(field.is_displayed, "the form is shown")
    return field


def wait_for_text(browser, selector, expected_text):
    script = "return document.querySelector(arguments[0])?.textContent ?? ''"
    wait_until(
        lambda: expected_text in browser.execute_script(script, selector),
        f"{selector} contains {expected_text}",
    )


def test_split_and_parent_follow_a_renamed_database(cluster, api, browser, load_database):
    load_database(cluster)
    cluster.run("shard", "split", "db", "--shard=1")
    cluster.run("database", "branch", "copy", "--from=db")
    cluster.run("database", "rename", "db", "former")
    cluster.run("database", "rename", "copy", "db")
    open_page(browser, api)
    assert wait_for_row(browser, "#splits", bool)[0] == "former"

    open_database_page(browser, api, "db")
    wait_for_text(browser, "#database .tiles", "Branch of former")
    assert browser.find_elements(By.CSS_SELECTOR, ".tiles a[href='#database_id=1']")
    own_api = HttpClient(api.address, create_token(cluster, "read", "--database=db"))
    assert "parent_name" not in own_api.call("GET", "/v1/activity", database="db")["databases"][0]
    cluster.run("database", "delete", "former", "--force")
    wait_for_text(browser, "#database .tiles", "Branch of a deleted database")
    assert api.call("GET", "/v1/cluster")["splits"] == []


def test_branch_form_sends_one_request(start_cluster, browser, load_database):
    cluster = start_cluster("--controllers=1", "--shard-servers=1", has_hooks=True)
    load_database(cluster)
    field = open_database_page(browser, HttpClient.connect(cluster), "db")
    browser.execute_script(
        """const send = fetch; window.postCount = 0;
        window.fetch = (url, options) => {
          postCount += options.method === "POST"; return send(url, options); }"""
    )
    with cluster.hold_at_hook("hold.branch.planned"):
        field.send_keys("copy\n\n")
        browser.find_element(By.ID, "create-branch").click()
        assert browser.execute_script("return postCount") == 1
    wait_for_text(browser, "#database h2", "/ copy")
    assert browser.find_element(By.ID, "branch-status").text == ""


def test_branch_form_takes_another_token_and_is_empty_for_another_database(
    cluster, api, browser, load_database
):
    load_database(cluster)
    monitor = HttpClient(api.address, create_token(cluster, "monitor"))
    field = open_database_page(browser, monitor, "db")
    field.send_keys("copy\n")
    token_field = browser.find_element(By.ID, "token")
    wait_until(token_field.is_displayed, "the refusal offers the token form")
    assert "--scope cluster-admin" in browser.find_element(By.ID, "token-form").text
    token_field.send_keys(api.token + "\n")
    field.send_keys("\n")
    wait_for_text(browser, "#database h2", "/ copy")

    wait_until(field.is_displayed, "the form is shown")
    field.send_keys("db\n")
    wait_for_text(browser, "#branch-status", "already exists")
    click_link(browser, "#database .tiles", "db")
    wait_for_text(browser, "#database h2", "/ db")
    assert field.get_attribute("value") == browser.find_element(By.ID, "branch-status").text == ""


@pytest.mark.parametrize("is_name_reused", [False, True])
def test_token_of_a_renamed_database_gets_the_cause_and_the_new_name(
    cluster, api, browser, is_name_reused
):
    cluster.run("database", "create", "shop", "--shards=1")
    own_api = HttpClient(api.address, create_token(cluster, "admin", "--database=shop"))
    open_page(browser, own_api)
    wait_for_health(browser, "Healthy: this database")
    cluster.run("database", "rename", "shop", "store")
    if is_name_reused:
        cluster.run("database", "create", "shop", "--shards=1")
    wait_for_text(browser, "#error", 'renamed from "shop" to "store"')
    assert browser.find_element(By.ID, "token").is_displayed()
    assert own_api.request("DELETE", "/v1/databases/{database}", database="shop").status == 403
    browser.get(f"http://{api.address}/#database=store")
    wait_for_text(browser, "#database h2", "store")


def test_health_counts_unavailable_databases_of_all_pages(start_cluster, browser):
    cluster = start_cluster("--controllers=1", "--shard-servers=1")
    api = HttpClient.connect(cluster)
    for index in range(38):
        api.call("POST", "/v1/databases", {"name": f"db{index}", "shard_count": 1})
    cluster.kill_node("shard-1")
    open_page(browser, api)
    wait_for_health(browser, "38 of 38 databases lack servers", "and at least 20 more")
    wait_for_text(browser, "#totals", "Quarantined copiesunknown")


def test_every_branch_of_a_database_named_as_a_dot_segment_is_listed(
    cluster, api, browser, load_database
):
    load_database(cluster)
    names = [f"copy{index:02}" for index in range(26)]
    for name in names[1:]:
        api.call("POST", "/v1/databases/{database}/branches", {"name": name}, database="db")
    cluster.run("database", "rename", "db", "..")
    open_database_page(browser, api, "..").send_keys(f"{names[0]}\n")
    wait_for_text(browser, "#database h2", f"/ {names[0]}")
    click_link(browser, "#database .tiles", "..")
    wait_for_row(browser, "#branches", bool)
    assert [row[0] for row in read_rows(browser, "#branches")] == names[:25]
    click_link(browser, "#branches", "Next page")
    wait_for_row(browser, "#branches", lambda row: row[0] == names[25])
    click_link(browser, "#branches", "First page")
    wait_for_row(browser, "#branches", lambda row: row[0] == names[0])


def test_page_stays_on_https_through_a_standby_and_a_failover(cluster, api, browser):
    active_name = cluster.find_active_controller()
    (standby_name,) = {"controller-1", "controller-2"} - {active_name}
    standby = HttpClient.connect(cluster, standby_name)
    browser.get(f"https://{standby.address}/#token={api.token}")
    wait_for_health(browser, "Healthy")
    assert browser.current_url.startswith(f"https://{api.address}/")
    cluster.kill_node(active_name)
    wait_for_health(browser, f"Open {standby_name}")
    cluster.find_active_controller()
    click_link(browser, "#health", f"Open {standby_name}")
    wait_for_health(browser, "Degraded", f"down: {active_name}")
    assert browser.current_url.startswith(f"https://{standby.address}/")


@pytest.mark.expects_events("object_store_refused", "object_store_unconfirmed")
def test_branch_without_the_object_store_is_not_reported_as_refused(
    cluster, api, browser, load_database
):
    load_database(cluster)
    field = open_database_page(browser, api, "db")
    objects = (cluster.directory / "objects").rename(cluster.directory / "moved_objects")
    wait_for_health(browser, "Degraded: the check of the object store fails")
    wait_for_row(browser, "#database", lambda row: row[0] == "2")
    field.send_keys("copy\n")
    wait_for_text(browser, "#branch-status", "The branch may still be created")
    objects.rename(cluster.directory / "objects")
    wait_for_health(browser, "Healthy")
    wait_for_row(browser, "#branches", lambda row: row[0] == "copy")


def test_open_database_keeps_its_id_when_another_takes_its_name(
    cluster, api, browser, load_database
):
    load_database(cluster)
    field = open_database_page(browser, api, "db")
    field.send_keys("copy")
    cluster.run("database", "rename", "db", "former")
    cluster.run("database", "create", "db", "--shards=1")
    wait_for_text(browser, "#database h2", "/ former (ID 1)")
    field.send_keys("\n")
    wait_for_text(browser, "#database h2", "/ copy")
    copy = cluster.show_database("copy")
    assert copy["branch"]["parent_id"] == 1

    cluster.run("database", "delete", "copy")
    cluster.run("database", "create", "copy", "--shards=1")
    wait_for_text(browser, "#error", f"no database has the ID {copy['id']}")
    assert not field.is_displayed()


def test_database_id_selects_only_what_the_token_may_see(cluster, api):
    for name in ("a", "b"):
        cluster.run("database", "create", name, "--shards=1")
    own_api = HttpClient(api.address, create_token(cluster, "read", "--database=a"))
    cluster.run("database", "rename", "a", "c")
    assert own_api.call("GET", "/v1/activity", database_id=1)["databases"][0]["name"] == "c"
    for database_id in (2, 3):
        assert own_api.request("GET", "/v1/activity", database_id=database_id).status == 403
    assert api.request("GET", "/v1/activity", database_id=3).status == 404
    assert api.request("GET", "/v1/activity", database_id=2, database="c").status == 400


DESCRIPTIONS_BY_CAUSE = {
    "replication": "the log's followers are behind",
    "journal_writes": "the disk of the log's leader is behind",
    "journal_space": "the journal of the log's leader is full",
    "archive": "uploads of the log to the object store are behind",
    "shard_lag": "shard 2 lags behind the log",
    "shard_load": "the worker of shard 2 is saturated",
    "shard_write_pressure": "flushes or merges of shard 2 are behind",
}


def check_slowdown(cluster, api, browser, cause, description):
    """The page is on the overview. Returns the document of the slowdown."""
    wait_for_row(browser, "#slowed-writers", lambda row: row[:3] == ["shop", cause, description])
    wait_for_health(browser, "Degraded", f'slowed writer: "shop" ({description})')
    wait_until(
        lambda: (
            f"slowed: {description}." in cluster.run("database", "show", "shop").stdout.decode()
        ),
        "`database show` has the cause",
    )

    def find_slowdown():
        slowdown = api.call("GET", "/v1/activity", database="shop")["databases"][0][
            "writer_slowdown"
        ]
        return slowdown if slowdown and slowdown["cause"] == cause else None

    return wait_until(find_slowdown, "the API has the cause")


def test_page_shows_latencies_and_each_consumer_that_slows_a_writer(
    start_cluster, browser, write_workload
):
    cluster = start_cluster("--controllers=1", "--shard-servers=2", "--workers=1", has_hooks=True)
    api = HttpClient.connect(cluster)
    cluster.activate_hook("fault.log.throttle")
    cluster.start_command("bench", "--workload", write_workload(duration_seconds=900))
    open_page(browser, api)
    wait_for_row(browser, "#databases", lambda row: " / " in row[6] and " / " in row[7])
    wait_for_health(browser, "Healthy")
    # The cause must also appear for a database that is not on this page of the list.
    browser.find_element(By.ID, "search").send_keys("other")
    wait_for_text(browser, "#databases", "No database matches")

    causes = SPECIFICATION["components"]["schemas"]["WriterSlowdown"]["properties"]["cause"]["enum"]
    assert set(causes) - DESCRIPTIONS_BY_CAUSE.keys() == {"rate_limit", "slow_commits", "unknown"}
    for cause, description in DESCRIPTIONS_BY_CAUSE.items():
        with cluster.hold_at_hook(f"fault.log.throttle.{cause}"):
            slowdown = check_slowdown(cluster, api, browser, cause, description)
        assert slowdown["shard_id"] == (2 if "shard" in cause else None)

    with cluster.hold_at_hook("fault.log.throttle.shard_lag"):
        wait_for_row(browser, "#slowed-writers", lambda row: row[1] == "shard_lag")
        click_link(browser, "#slowed-writers", "shop")
        wait_for_row(browser, "#database", lambda row: row[:2] == ["2", "activeslows the writer"])
        wait_for_health(browser, "slowed writer")
        save_screenshot(browser, "slowed-database")
    wait_for_health(browser, "Healthy")
    assert browser.get_log("browser") == []


def test_page_shows_the_rate_limit_of_a_slowed_writer(cluster, api, browser, write_workload):
    workload = write_workload(duration_seconds=900)
    text = workload.read_text().replace("log_mb_per_s = 0.5", "log_mb_per_s = 2")
    workload.write_text(text + "max_unacknowledged_mib = 2\n")
    cluster.start_command("bench", "--workload", workload)
    open_page(browser, api)
    wait_for_names(browser, lambda names: names == ["shop"])
    cluster.run("database", "set-limits", "shop", "--log-rate-mib=1")
    description = "the log is limited to 1048576 bytes/s"
    slowdown = check_slowdown(cluster, api, browser, "rate_limit", description)
    assert slowdown["max_log_bytes_per_second"] == 2**20
    wait_for_row(browser, "#databases", lambda row: row[-1] == "slowed")
    save_screenshot(browser, "slowed-overview")


def test_page_names_the_shard_whose_flushes_are_stalled(start_cluster, browser, write_workload):
    options = "--controllers=1", "--shard-servers=1", "--workers=1", "--memory-mib=256"
    cluster = start_cluster(*options, has_hooks=True)
    api = HttpClient.connect(cluster)
    workload = write_workload(duration_seconds=900)
    text = workload.read_text().replace("shards = 4", "shards = 1").split("reads =")[0]
    workload.write_text(text.replace("= 0.5", "= 10") + "max_unacknowledged_mib = 2\n")
    open_page(browser, api)
    with cluster.hold_at_hook("hold.storage.flush"):
        cluster.start_command("bench", "--workload", workload)
        wait_for_row(browser, "#slowed-writers", lambda row: "shard 1 " in row[2])


def test_page_shows_slow_commits_that_no_limit_explains(start_cluster, browser, write_workload):
    cluster = start_cluster("--controllers=1", "--shard-servers=2", "--workers=1", has_hooks=True)
    api = HttpClient.connect(cluster)
    cluster.activate_hook("fault.log.throttle")
    cluster.start_command("bench", "--workload", write_workload(duration_seconds=900))
    open_page(browser, api)
    description = (
        "commits take over 1 s, without a limit; check the disks and links of the log servers"
    )
    with cluster.hold_at_hook("fault.log.throttle.none"):
        check_slowdown(cluster, api, browser, "slow_commits", description)
