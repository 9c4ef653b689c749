"""Usage, in a distribution's directory: scenarios.py SCENARIO [ARGUMENT...]. A release is the path of its launcher."""
import contextlib
import http.client
import sys
import time

sys.dont_write_bytecode = True
from workload import *


def take_rolling_backup(test, name):
    for number in test.numbers:
        test.cluster.terminate_nodes([number])
        test.cluster.back_up_nodes([number], name)
        test.start([number])
        time.sleep(1)


def resume_and_settle(test):
    test.log(f"recovery_count={test.cluster.get_recovery_count()}")
    test.expect(len(test.list_paused()) == 3, f"paused after the recovery: {test.list_paused()}")
    test.resume_providers()
    time.sleep(3)
    test.stop_load()
    time.sleep(9)
    test.settle_withheld(8)


def restore_twice(test):
    """Copies of different ages. The second restore loses the operator's decisions and their effects."""
    test.start()
    test.start_load()
    time.sleep(6)
    take_rolling_backup(test, "backup")
    time.sleep(4)
    for _ in range(2):
        test.cluster.kill_nodes(test.numbers)
        test.cluster.restore_nodes(test.numbers)
        test.start()
        resume_and_settle(test)
        test.check_history()
        test.start_load()
        time.sleep(2)
    test.stop_load()
    print(test.run_cli("cluster", "status").stdout[-900:])


def retry_on_finding(test):
    """The processor retries after a finding without an effect, as docs/guides/writing-processors.md describes."""
    test.kinds = ["retry"]
    test.start()
    test.start_load()
    time.sleep(4)
    test.stop_worker()
    time.sleep(1)
    test.stop_load()
    test.cluster.kill_nodes(test.numbers)
    test.cluster.back_up_nodes(test.numbers)
    test.cluster.restore_nodes(test.numbers)
    test.start()
    resume_and_settle(test)
    test.check_history()


def confirm_timers(test):
    """The lost history fires two timers in a row. Others are due only after the restore."""
    test.kinds = ["timers", "late"]
    test.start()
    test.start_load()
    time.sleep(4)
    test.stop_load()
    test.cluster.terminate_nodes(test.numbers)
    test.cluster.back_up_nodes(test.numbers)
    test.start()
    time.sleep(20)
    test.cluster.kill_nodes(test.numbers)
    stop_time = datetime.datetime.now(datetime.timezone.utc).isoformat()
    test.cluster.restore_nodes(test.numbers)
    test.start()
    test.resume_providers()
    test.wait_until_idle()
    test.run_cli("recovery", "confirm-timers", "--since", stop_time)
    time.sleep(25)
    test.settle_withheld()
    test.check_history()


def interrupt_bulk_steps(test):
    """Another version processes the backlog. Of two commands for each step, one is killed with a node."""
    for provider in test.providers.values():
        del provider["rate_limit"]
    test.start()
    test.cluster.append_to_streams(1, "first")
    time.sleep(3)
    test.stop_worker()
    for stream in STREAMS:
        ids = [next(test.ids) for _ in range(250)]
        test.cluster.append_events(
            stream, [{"id": str(each), "type": "work.requested", "data": {"work": f"keyless:{each}"}} for each in ids]
        )
    test.cluster.terminate_nodes(test.numbers)
    test.cluster.back_up_nodes(test.numbers)
    test.cluster.restore_nodes(test.numbers)
    test.classes = test.cluster.compile_class(SOURCE.replace('id = "work",', 'id = "work", version = 2,'))
    test.start()
    test.resume_providers()
    time.sleep(4)
    test.wait_until_idle()
    test.run_cli("processors", "rerun", "work", "--since", "2020-01-01", "--dry-run")
    test.expect(test.cluster.send_request("/v1/recovery/resolve", b'{"outcome":"expired"}')[0] == 400, "no listed_at")
    listed_at = datetime.datetime.now(datetime.timezone.utc).isoformat()
    for number, step in enumerate((["resolve", "--expired", "--listed-at", listed_at], ["resubmit"]), 1):
        arguments = ["obligations", *step, "--all"]
        commands = [test.cluster.start_command([*arguments, *test.cluster.get_connection_options()]) for _ in range(2)]
        wait_until(lambda: any(each.log_file.stat().st_size for each in commands), 30)
        test.cluster.kill_nodes([number])
        commands[0].kill()
        test.start([number])
        test.log(f"{commands[1].wait(60)}: {commands[1].log_file.read_text()[-150:]!r}")
        test.run_cli(*arguments)
    test.wait_until_idle(120)
    test.check_history()
    for stream in STREAMS:
        ids = [int(call.payload["event_id"][8:]) for call in test.cluster.provider.effects if call.stream == stream]
        test.expect(len(ids) == 250 and ids == sorted(ids), f"{stream}: {len(ids)} effects, or out of order")


def read_tail(test, last_id, record_count):
    """Returns the status, and the ids of record_count records."""
    connection = http.client.HTTPConnection("127.0.0.1", support.API_PORT, timeout=10)
    headers = {"Authorization": f"Bearer {test.cluster.token}", "Accept": "text/event-stream"}
    connection.request(
        "GET", "/v1/streams/tail/events?from=0", None, headers | ({"Last-Event-ID": last_id} if last_id else {})
    )
    with contextlib.closing(connection):
        response, ids = connection.getresponse(), []
        while response.status == 200 and len(ids) < record_count:
            if (line := response.readline().decode()).startswith("id:"):
                ids.append(line[3:].strip())
        return response.status, ids


def resume_tails_and_change_files(test):
    def append_events(*ids):
        test.cluster.append_events("tail", [{"id": each, "type": "note"} for each in ids])

    def restart():
        test.cluster.terminate_nodes(test.numbers)
        test.start()

    def export_providers():
        return test.cluster.run_command("providers", "export").stdout

    test.start()
    append_events("first")
    test.run_cli("providers", "set-account", "keyed", "acme", "{rate_limit: 7/s}")
    test.run_cli("providers", "limit", "keyless", "--rate", "9/s")
    test.cluster.terminate_nodes(test.numbers)
    test.cluster.back_up_nodes(test.numbers)
    test.providers["keyed"]["call_timeout"] = "13s"
    test.start()
    append_events("lost", "repeated")
    ids = read_tail(test, None, 3)[1]
    test.expect(read_tail(test, "0", 1) == (200, [ids[1]]), "a bare offset is refused before a recovery")
    test.cluster.terminate_nodes(test.numbers)
    test.cluster.restore_nodes(test.numbers)
    test.start()
    statuses = [read_tail(test, ids[2], 0)[0]]
    append_events("other", "repeated", "last")
    statuses += [read_tail(test, each, 0)[0] for each in (*ids, "0", "2-zz", "-1", "9" * 30)]
    test.expect(statuses == [409, 200, 409, 409, 409, 400, 200, 400], f"tail statuses: {statuses}")
    del test.providers["keyless-blind"]
    restart()
    exported = export_providers()
    for text, expected in (("acme", True), ("13s", True), ("9/s", True), ("keyless-blind", False)):
        test.expect((text in exported) == expected, f"{text} in the export: expected {expected}")
    test.expect({"keyed", "keyless"} <= set(test.list_paused()), f"paused: {test.list_paused()}")
    (path := test.cluster.directory / "exported.yaml").write_text(exported)
    test.run_cli("providers", "apply", "--dry-run", str(path))
    test.run_cli("providers", "apply", str(path))
    restart()
    test.expect(export_providers() == exported, "the export has changed")


def restore_release(test, release, restores_before_upgrade=""):
    test.launcher = release
    test.start()
    test.start_load()
    time.sleep(8)
    test.cluster.terminate_nodes(test.numbers)
    test.cluster.back_up_nodes(test.numbers)
    test.start()
    time.sleep(4)
    test.cluster.kill_nodes(test.numbers)
    test.cluster.restore_nodes(test.numbers)
    if restores_before_upgrade:
        test.start()
        for name in CONTRACTS:
            test.cluster.resume_provider(name)
        time.sleep(3)
        test.launcher = None
        for number in test.numbers:
            test.cluster.terminate_nodes([number])
            test.start([number])
        test.stop_load()
        time.sleep(9)
        test.settle_withheld(8)
    else:
        test.launcher = None
        test.start()
        resume_and_settle(test)
    test.check_history()


def force_recovery(test):
    test.start()
    test.start_load()
    time.sleep(8)
    test.cluster.kill_nodes([1])
    time.sleep(5)
    test.cluster.kill_nodes(test.numbers[1:])
    for number in test.numbers[1:]:
        shutil.rmtree(test.cluster.get_data_directory(number))
    test.launch([1], "--force-recovery", "node-1")
    test.cluster.require_ready([1])
    test.start(test.numbers[1:])
    resume_and_settle(test)
    test.check_history()


def kill_during_starts(test, *options):
    """Kills the nodes at increasing times after they have begun to listen."""
    for delay_s in (0.0, 0.3, 0.7, 1.2, 2.0, 3.5):
        test.launch(None, *options)
        wait_until(lambda: all(test.cluster.get_readiness(n) != "not listening" for n in test.numbers), 60)
        time.sleep(delay_s)
        test.log(f"kill at {delay_s}: {[test.cluster.get_readiness(n)[:70] for n in test.numbers]}")
        test.cluster.kill_nodes(test.numbers)


def reboot_all(test):
    test.start()
    test.start_load()
    time.sleep(8)
    test.cluster.kill_nodes(test.numbers)
    test.reboot(test.numbers[: len(test.numbers) // 2 + 1])
    time.sleep(0.5)
    effect_count = test.count_effects().total()
    kill_during_starts(test)
    test.start()
    time.sleep(3)
    test.log(f"paused={test.list_paused()}")
    test.expect(test.count_effects().total() == effect_count, "an effect preceded the resume")
    print(test.run_cli("cluster", "status").stdout[-500:])
    test.stop_load()
    test.resume_providers()
    time.sleep(9)
    test.wait_until_idle(90)
    test.check_history()


def start_images(test, kills=""):
    test.start()
    test.start_load()
    time.sleep(8)
    test.cluster.kill_nodes(test.numbers)
    test.cluster.back_up_nodes(test.numbers)
    markers = {}
    for number in test.numbers:  # An image of a block device keeps the inode of the marker.
        link = test.cluster.directory / f"backup-{number}/raft/marker"
        markers[link] = link.read_bytes()
        link.unlink()
        link.hardlink_to(test.cluster.get_data_directory(number) / "raft/marker")
    test.start()
    time.sleep(6)
    test.cluster.kill_nodes(test.numbers)
    for link, content in markers.items():  # The node has emptied it.
        link.write_bytes(content)
    for number in test.numbers:
        shutil.rmtree(test.cluster.get_data_directory(number))
        (test.cluster.directory / f"backup-{number}").rename(test.cluster.get_data_directory(number))
    test.reboot(test.numbers)
    time.sleep(0.5)
    effect_count = test.count_effects().total()
    if kills:
        kill_during_starts(test)
    test.start()
    time.sleep(5)
    test.expect(test.cluster.get_recovery_count() == 0, "the images were detected as copies")
    test.expect(test.count_effects().total() == effect_count, "an effect preceded the decision")
    test.cluster.terminate_nodes(test.numbers)
    if kills:
        kill_during_starts(test, "--restore")
    test.start(None, "--restore")
    resume_and_settle(test)
    test.check_history()


def restart_without_pause(test):
    def require_no_pause(step):
        test.log(f"{step}: paused={test.list_paused()}")
        test.expect(not test.list_paused(), f"paused after {step}")
        for name in test.list_paused():
            test.cluster.resume_provider(name)

    test.start()
    test.start_load()
    time.sleep(4)
    test.cluster.kill_nodes(test.numbers)
    test.start()
    require_no_pause("SIGKILL of all nodes")
    for stop in (test.cluster.kill_nodes, test.cluster.terminate_nodes):
        for number in test.numbers:
            stop([number])
            test.reboot([number])
            test.start([number])
        require_no_pause(f"one reboot at a time, with {stop.__name__}")
    test.stop_load()
    for number in test.numbers:
        test.cluster.terminate_nodes([number])
        test.reboot([number])
        test.start([number])
    test.cluster.kill_nodes(test.numbers)
    test.start()
    require_no_pause("idle reboots of one node at a time, and SIGKILL of all nodes")
    test.start_load()
    test.numbers.append(4)
    test.start([4])
    test.run_cli("cluster", "drain", "node-1")
    test.cluster.wait_for_placement(lambda counts: counts["node-1"] == 0)
    test.cluster.terminate_nodes([1])
    test.numbers.remove(1)
    test.cluster.select_nodes(test.numbers)
    test.run_cli("cluster", "remove", "node-1")
    test.cluster.kill_nodes(test.numbers)
    test.reboot([2])
    test.start()
    require_no_pause("a new node, a drain, and SIGKILL of all nodes with one reboot")
    test.stop_load()
    time.sleep(9)
    test.wait_until_idle(90)
    test.check_history()


with recovery_support.create_cluster(560) as cluster:
    test = Test(cluster, int(sys.argv[2]))
    globals()[sys.argv[1]](test, *sys.argv[3:])
blackbox.finish(not test.problems, f"{' '.join(sys.argv[1:])}: problems={len(test.problems)}")
