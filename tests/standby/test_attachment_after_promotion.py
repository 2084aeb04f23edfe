"""A replaced coordinator is recognized as soon as its successor has left recovery."""

from harness import wait_until
from harness.accounts import run_in_background
from harness.manual_hosts import ManualHosts


def test_attachment_precedes_the_first_status_after_a_promotion(tmp_path):
    with ManualHosts(tmp_path / "hosts", node_count=1) as hosts:
        hosts.start()
        replaced, successor = hosts.coordinator, hosts.standby
        replaced.kill()
        with successor.pause("startup"):
            promotion = run_in_background(hosts.promote)
            wait_until(lambda: "is being promoted" in successor.read_log())
            # The worker stores its next role before it publishes the new timeline.
            successor.arm_fault("succession_after_store", "pause")
        wait_until(lambda: hosts.execute("SELECT pg_is_in_recovery()", successor) == [(False,)])
        error = hosts.run("attach-standby", replaced, "--timeout=2", check=False).stderr
        assert "its promotion is not complete" in error
        successor.disarm_fault("succession_after_store")
        promotion.result()
        hosts.run("attach-standby", replaced)
        hosts.wait_for_attachment()
