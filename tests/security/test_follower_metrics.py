"""The HTTP port of `pagestore follower`, for a peer without a token."""

from tests.support.follower import FollowerService
from tests.support.log_servers import SIZE_OPTIONS
from tests.support.open_bugs import check_promise, open_bug


@open_bug("bug-follower-metrics-name-databases")
def test_metrics_name_no_database_without_a_token(start_cluster):
    service = FollowerService(
        start_cluster(*SIZE_OPTIONS), [{"name": "shop", "source": "host=/nonexistent"}]
    )
    service.wait_for_failure("shop")
    check_promise(
        'database="shop"' not in service.fetch_path("/metrics")[1], "a label has the name"
    )
