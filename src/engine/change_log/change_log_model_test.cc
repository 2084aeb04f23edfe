// Interleaves writers, aborts, readers, advances, splits, deliveries and restarts step by step, on
// the real ChangeLog and LogCache. Each read must return exactly the difference of two snapshots.

#include <gtest/gtest.h>

#include <deque>
#include <random>
#include <set>

#include "common/error.h"
#include "engine/change_log/change_log.h"
#include "engine/change_log/log_cache.h"
#include "storage/hidden_columns.h"

namespace mpp {
namespace {

constexpr StorageId kStorageId = 7;
constexpr ColumnNumber kColumnCount = 3;
constexpr size_t kMaxLoggedRowCount = 6;

// The duties of the log's callers. Without any one of them, some seed must have a wrong result.
enum class Rule : uint8_t {
  kNone,
  kAppendBeforeCommit,
  kFindStreamAfterWrites,
  kReportAborts,
  kReportWriteHorizon,
  kAppendGaps,
  kReportSplits,
  kRenewStreamIds,
};

struct Row {
  RowId row_id = 0;
  // The row is in shard `bucket % shard_count`, where its row id is unique.
  int64_t bucket = 0;
  int64_t value = 0;

  [[nodiscard]] int64_t get_value(ColumnNumber number) const { return value * number; }
  auto operator<=>(const Row&) const = default;
};

struct Change {
  Row row;
  bool is_deleted = false;
};

// The sign, the row id and one column.
using ScannedRows = std::multiset<std::array<int64_t, 3>>;

ScannedRows scan_rows(const TableSnapshot& table, ColumnNumber number) {
  ScannedRows rows;
  for (const ShardSnapshot& shard : table.shards) {
    shard.segments.visit_all_segments([&](const VisibleSegment& visible, BoundsList) {
      const Vector row_ids = visible.segment->read_column(get_hidden_column(kRowIdColumn));
      const Vector values = visible.segment->read_column({number, {}, int64_t{-1}});
      for (uint32_t position = 0; position < visible.row_count; ++position) {
        if (visible.deleted_positions && visible.deleted_positions->contains(position)) continue;
        rows.insert({shard.change_sign, std::get<int64_t>(row_ids.get_value(position)),
                     std::get<int64_t>(values.get_value(position))});
      }
    });
  }
  return rows;
}

struct ReadCounts {
  int exact = 0;
  int wrong = 0;
  int unproven = 0;
  int refused = 0;
};

class Model {
 public:
  Model(uint32_t seed, Rule omitted_rule) : random_(seed), omitted_rule_(omitted_rule) {
    restart_coordinator();
    for (NodeIndex index = 0; index < nodes_.size(); ++index) restart_node(index);
    base_ = take_snapshot();
  }

  void run_steps(int step_count, ReadCounts& counts) {
    counts_ = &counts;
    for (int step = 0; step < step_count; ++step) {
      now_ += draw(1000) == 0 ? ChangeLog::kStreamTimeout : std::chrono::minutes(0);
      if (draw(300) == 0) {
        restart_coordinator();
      } else if (processes_.empty() || draw(5) == 0) {
        start_process();
      } else {
        const auto process = processes_.begin() + static_cast<int64_t>(draw(processes_.size()));
        process->front()();
        process->pop_front();
        if (process->empty()) processes_.erase(process);
      }
    }
  }

 private:
  // Other processes run between its steps.
  using Process = std::deque<std::function<void()>>;

  struct Node {
    uint64_t incarnation = 0;
    std::unique_ptr<LogCache> cache;
  };

  size_t draw(size_t count) { return random_() % count; }
  [[nodiscard]] bool has_rule(Rule rule) const { return rule != omitted_rule_; }
  [[nodiscard]] DistributedSnapshot take_snapshot() const {
    return {next_gxid_, {running_gxids_.begin(), running_gxids_.end()}};
  }

  [[nodiscard]] std::set<Row> read_table(const DistributedSnapshot& snapshot) const {
    std::set<Row> rows;
    for (const auto& [gxid, changes] : commits_) {
      if (!snapshot.is_finished(gxid)) continue;
      for (const auto& [row, is_deleted] : changes) {
        if (is_deleted) {
          rows.erase(row);
        } else {
          rows.insert(row);
        }
      }
    }
    return rows;
  }

  void start_process() {
    const size_t choice = draw(100);
    if (choice < 40) return processes_.push_back(make_writer());
    if (choice < 85) return processes_.push_back(make_reader());
    if (choice < 96) return processes_.push_back(make_advance());
    if (choice < 98) return restart_node(draw(nodes_.size()));
    // A transaction that has written a shard prevents its split, or aborts.
    if (!running_gxids_.empty() || next_row_ids_.size() == 8) return;
    const std::vector<RowId> copy = next_row_ids_;
    next_row_ids_.insert(next_row_ids_.end(), copy.begin(), copy.end());
  }

  Row make_row() {
    const auto bucket = static_cast<int64_t>(draw(8));
    return {next_row_ids_[bucket % next_row_ids_.size()]++, bucket, ++last_value_};
  }

  std::vector<Change> write_rows(Gxid gxid) {
    write_horizon_ = std::max(write_horizon_, gxid + 1);
    const std::set<Row> table = read_table(take_snapshot());
    std::vector<Change> changes;
    for (size_t count = draw(20) == 0 ? 8 : 1 + draw(2); count > 0; --count) {
      changes.push_back({make_row()});
      if (draw(10) == 0) changes.push_back({changes.back().row, true});
      if (table.size() < 5) continue;
      const Row& row = *std::next(table.begin(), static_cast<int64_t>(draw(table.size())));
      Gxid& lock_holder = lock_holders_[row];
      if (running_gxids_.contains(lock_holder)) continue;
      lock_holder = gxid;
      changes.push_back({row, true});
    }
    return changes;
  }

  [[nodiscard]] CapturedChanges capture_changes(std::span<const Change> changes,
                                                const ChangeCapture& capture) const {
    if (changes.size() > kMaxLoggedRowCount) return {!has_rule(Rule::kAppendGaps)};
    ChangedRows rows;
    for (const auto& [row, is_deleted] : changes) {
      RowLayout layout;
      Batch batch{.row_count = 1};
      const auto add_value = [&](int64_t value) {
        batch.columns.push_back(make_constant_vector(TypeId::kInt64, value, 1));
      };
      layout.emplace_back(kRowIdColumn, TypeId::kInt64);
      add_value(row.row_id);
      for (const ColumnNumber number : capture.columns) {
        layout.emplace_back(number, TypeId::kInt64);
        add_value(row.get_value(number));
      }
      add_value(make_change_tag(row.bucket % next_row_ids_.size(), is_deleted));
      rows.append_rows(layout, batch);
    }
    return {true, rows.get_row_count(), rows.encode()};
  }

  Process make_writer() {
    struct State {
      Gxid gxid = kInvalidGxid;
      std::vector<Change> changes;
      std::optional<ChangeLog::StreamDescription> stream;
    };
    const auto state = std::make_shared<State>(next_gxid_++);
    running_gxids_.insert(state->gxid);
    Process steps = {[=, this] { state->changes = write_rows(state->gxid); },
                     [=, this] { state->stream = log_->find_stream(kStorageId); },
                     [=, this] {
                       if (!state->stream) return;
                       log_->append_entry(*state->stream, state->gxid,
                                          has_rule(Rule::kReportSplits) ? next_row_ids_.size() : 1,
                                          capture_changes(state->changes, state->stream->capture),
                                          now_);
                     },
                     [=, this] {
                       running_gxids_.erase(state->gxid);
                       if (draw(6) > 0) commits_.emplace_back(state->gxid, state->changes);
                     }};
    if (!has_rule(Rule::kFindStreamAfterWrites)) std::swap(steps[0], steps[1]);
    if (!has_rule(Rule::kAppendBeforeCommit)) std::swap(steps[2], steps[3]);
    if (draw(15) == 0) steps.insert(steps.begin() + static_cast<int64_t>(draw(4)), 20, [] {});
    return steps;
  }

  Process make_advance() {
    const DistributedSnapshot snapshot = take_snapshot();
    return {[=, this] {
      if (snapshot.is_at_or_after(base_)) base_ = snapshot;
    }};
  }

  struct Read {
    DistributedSnapshot base;
    DistributedSnapshot snapshot;
    ColumnNumber column = 0;
    NodeIndex node_index = 0;
    std::optional<LogSelection> selection;
    LogReceiver receiver;
    DeliverLogEntries delivery;
    bool is_refused = false;
  };

  void select_entries(Read& read) {
    const LoggedColumns columns = LoggedColumns().set(read.column);
    log_->open_stream(
        kStorageId, columns,
        [&] { return has_rule(Rule::kReportWriteHorizon) ? write_horizon_ : kInvalidGxid; }, now_);
    read.selection =
        log_->select_entries(kStorageId, columns, read.base, read.snapshot, [&](Gxid gxid) {
          return !has_rule(Rule::kReportAborts) ||
                 std::ranges::count(commits_, gxid, &Commit::first) > 0;
        });
    counts_->unproven += read.selection ? 0 : 1;
  }

  void check_result(Read& read) {
    std::shared_ptr<const TableSnapshot> table;
    try {
      table = nodes_[read.node_index].cache->capture_entries(read.selection.value());
    } catch (const Error& error) {
      ASSERT_EQ(error.get_info().sqlstate, sqlstate::kLogEntriesMissing);
      read.is_refused = true;
      ++counts_->refused;
      return;
    }
    const std::set<Row> old_rows = read_table(read.base);
    const std::set<Row> new_rows = read_table(read.snapshot);
    ScannedRows expected;
    for (const Row& row : old_rows) {
      if (!new_rows.contains(row)) expected.insert({-1, row.row_id, row.get_value(read.column)});
    }
    for (const Row& row : new_rows) {
      if (!old_rows.contains(row)) expected.insert({1, row.row_id, row.get_value(read.column)});
    }
    ++(scan_rows(*table, read.column) == expected ? counts_->exact : counts_->wrong);
  }

  Process make_reader() {
    const auto column = static_cast<ColumnNumber>(draw(20) == 0 ? 1 + draw(kColumnCount) : 1);
    const auto read = std::make_shared<Read>(base_, take_snapshot(), column, draw(nodes_.size()));
    Process steps(draw(8) == 0 ? 20 : 0, [] {});
    steps.emplace_back([=, this] { select_entries(*read); });
    const auto add_step = [&](auto step) {
      steps.emplace_back([=] {
        if (read->selection) step();
      });
    };
    add_step([=, this] {
      read->receiver = {read->node_index, nodes_[read->node_index].incarnation};
      read->delivery = log_->list_undelivered_entries(kStorageId, *read->selection, read->receiver);
    });
    add_step([=, this] { nodes_[read->node_index].cache->add_entries(read->delivery); });
    add_step([=, this] { check_result(*read); });
    add_step([=, this] {
      if (read->is_refused)
        return log_->forget_deliveries(read->selection->stream_id, read->receiver);
      log_->record_delivery(*read->selection, read->receiver);
    });
    return steps;
  }

  void restart_node(size_t index) {
    nodes_[index] = {++last_incarnation_, std::make_unique<LogCache>(draw(2) == 0 ? 1 : 1 << 20)};
  }

  // The nodes keep their entries. A promotion is the same to the log.
  void restart_coordinator() {
    processes_.clear();
    running_gxids_.clear();
    write_horizon_ = next_gxid_;
    if (has_rule(Rule::kRenewStreamIds)) first_stream_id_ += 1000;
    memory_.assign(draw(2) == 0 ? 512 : 16384, 0);
    const std::span bytes(reinterpret_cast<char*>(memory_.data()), memory_.size() * 8);
    log_ = std::make_unique<ChangeLog>(bytes, first_stream_id_);
  }

  using Commit = std::pair<Gxid, std::vector<Change>>;

  std::mt19937 random_;
  const Rule omitted_rule_;
  ReadCounts* counts_ = nullptr;
  std::vector<Process> processes_;
  ChangeLog::Clock::time_point now_{std::chrono::hours(1)};
  Gxid next_gxid_ = 100;
  std::set<Gxid> running_gxids_;
  std::vector<Commit> commits_;
  std::map<Row, Gxid> lock_holders_;
  // By shard.
  std::vector<RowId> next_row_ids_ = {1};
  int64_t last_value_ = 0;
  DistributedSnapshot base_;
  Gxid write_horizon_ = kInvalidGxid;
  uint64_t first_stream_id_ = 1;
  std::vector<uint64_t> memory_;
  std::unique_ptr<ChangeLog> log_;
  std::array<Node, 2> nodes_;
  uint64_t last_incarnation_ = 0;
};

constexpr int kStepCount = 600;

TEST(ChangeLogModelTest, EachReadIsExactOrRefused) {
  ReadCounts counts;
  for (uint32_t seed = 0; seed < 1000; ++seed) {
    Model(seed, Rule::kNone).run_steps(kStepCount, counts);
    ASSERT_EQ(counts.wrong, 0) << "seed " << seed;
  }
  EXPECT_GT(counts.exact, counts.unproven / 2);
  EXPECT_GT(counts.exact, 10 * counts.refused);
  EXPECT_GT(counts.refused, 0);
}

TEST(ChangeLogModelTest, EachRuleIsNecessary) {
  for (const Rule rule :
       {Rule::kAppendBeforeCommit, Rule::kFindStreamAfterWrites, Rule::kReportAborts,
        Rule::kReportWriteHorizon, Rule::kAppendGaps, Rule::kReportSplits, Rule::kRenewStreamIds}) {
    ReadCounts counts;
    for (uint32_t seed = 0; seed < 3000 && counts.wrong == 0; ++seed)
      Model(seed, rule).run_steps(kStepCount, counts);
    EXPECT_GT(counts.wrong, 0) << "rule " << static_cast<int>(rule);
  }
}

}  // namespace
}  // namespace mpp
