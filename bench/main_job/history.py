"""What the clients of a run sent and received. Times are seconds of the monotonic clock."""

from collections import Counter
from dataclasses import dataclass, field
from decimal import Decimal

from bench.database import Rows

# Balanced corrections cancel out in the plain sum, but not in the one weighted by the key.
KEY_WEIGHT_MODULUS = 997
TOTALS_QUERY = f"""
    SELECT count(*), sum(freight_charge), sum(fuel_surcharge),
           sum(freight_charge * (shipment_id % {KEY_WEIGHT_MODULUS}))
    FROM shipments"""

# The reports that small views can answer. Dashboards draw only these.
SMALL_REPORT_NAMES = (
    "monthly_revenue",
    "carrier_scorecard",
    "lane_margin",
    "brand_history",
    "claims_by_carrier",
    "trial_balance",
    "facility_trend",
)
SMALL_REPORTS, HEAVY_REPORTS, DASHBOARDS = "small reports", "heavy reports", "dashboards"
MIX_CLASSES = (SMALL_REPORTS, HEAVY_REPORTS)

# The columns of TOTALS_QUERY.
Totals = tuple[int | Decimal, ...]


@dataclass(frozen=True)
class JobOptions:
    target: str
    row_count: int
    reference: str | None = None
    seed: int = 1
    duration: float = 300
    warmup: float = 10
    interval: float = 15
    analyst_count: int = 300
    think_time: float = 0
    # If positive, reports arrive at this rate whether or not earlier ones have finished.
    reports_per_hour: float = 0
    burst_size: int = 10
    process_count: int = 4
    # A second, open-loop stream of small reports, with its own sessions and processes.
    dashboards_per_second: float = 0
    dashboard_session_count: int = 100
    dashboard_process_count: int = 2
    excluded_reports: tuple[str, ...] = ()
    sample_count: int = 60
    audit_interval: float = 10
    verification_interval: float = 1
    # The share of the reports that run with mpp.enable_view_rewrite = off.
    base_table_share: float = 0
    loads_per_hour: float = 5000
    load_row_count: int = 1000
    corrections_per_second: float = 10
    bulk_corrections_per_minute: float = 1
    dimension_updates_per_minute: float = 2


@dataclass(frozen=True)
class Snapshot:
    xmax: int
    running_xids: frozenset[int]

    @staticmethod
    def parse_text(text: str) -> "Snapshot":
        _, xmax, running_xids = text.split(":")
        return Snapshot(int(xmax), frozenset(int(xid) for xid in running_xids.split(",") if xid))

    def is_visible(self, committed_xid: int) -> bool:
        return committed_xid < self.xmax and committed_xid not in self.running_xids


@dataclass
class Write:
    """One transaction. The effects of writes commute, except those of dimension updates."""

    kind: str
    # The first and last shipment_id of a load.
    loaded_ids: tuple[int, int] | None = None
    # Pairs of shipment_id and the amount that is added to its freight_charge.
    transfers: list[tuple[int, Decimal]] = field(default_factory=list)
    # Any other write is one statement, which the reference also understands.
    statement: str | None = None
    surcharge_change: Decimal = Decimal(0)

    xid: int = 0
    changed_row_count: int = 0
    totals_change: Totals = (0, 0, 0, 0)
    scheduled_time: float = 0
    commit_start_time: float = 0
    acknowledged_time: float = 0

    def get_latency(self) -> float:
        """Counts from the scheduled start, so it includes retries and waits for a session."""
        return self.acknowledged_time - self.scheduled_time


@dataclass(frozen=True)
class Observation:
    """A query's answer, with the snapshot that it read."""

    name: str
    query: str
    start_time: float
    snapshot: Snapshot
    rows: Rows


@dataclass(frozen=True)
class RewriteCheck:
    """The comparison of a report with the same query on the base tables."""

    name: str
    query: str
    is_equal: bool
    # The copies and views in its plan.
    used_tables: str
    # The largest maintenance backlog of any copy or view.
    pending_row_count: int


@dataclass(frozen=True)
class ReportRun:
    name: str
    start_time: float
    end_time: float
    report_class: str = SMALL_REPORTS

    def get_latency(self) -> float:
        return self.end_time - self.start_time


@dataclass(frozen=True)
class ClientError:
    # For a report, its class.
    activity: str
    message: str
    time: float


@dataclass
class History:
    report_runs: list[ReportRun] = field(default_factory=list)
    samples: list[Observation] = field(default_factory=list)
    audits: list[Observation] = field(default_factory=list)
    rewrite_checks: list[RewriteCheck] = field(default_factory=list)
    # Committed transactions only.
    writes: list[Write] = field(default_factory=list)
    # By kind of write.
    scheduled_counts: Counter[str] = field(default_factory=Counter)
    errors: list[ClientError] = field(default_factory=list)

    def merge_history(self, other: "History") -> None:
        self.report_runs += other.report_runs
        self.samples += other.samples
        self.audits += other.audits
        self.rewrite_checks += other.rewrite_checks
        self.writes += other.writes
        self.scheduled_counts += other.scheduled_counts
        self.errors += other.errors
